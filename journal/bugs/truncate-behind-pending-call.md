# A truncate behind a pending call did not remove a failed `add`

**Found by** a tester who checked a record of clients' requests.

**How it showed.** After `chat.add(slow); chat.add(bad)`, the agent saw `bad` fail, truncated it away and asked. The ask failed with `bad`'s error, unless `slow` had ended first. An `add` of a failure that was already handled failed the whole session, though it was truncated away.

**Cause.** Whether a truncate removes an `add` was decided when it was called, and the `add`'s place is not known until its turn. An `add` of a known failure counts as a new one, which only a later call could pass on.

**Fix.** If the place is not known, later calls depend on a gate behind the truncate. In its turn the truncate fails that gate if it leaves the failed `add` in place. An `add` that is removed is no failure of its own.

**Tests.** The two tests on truncating at the end of `tests/workflow/test_chats.py`.

**Cost.** One more local edit for each pending `add` and each smaller count.
