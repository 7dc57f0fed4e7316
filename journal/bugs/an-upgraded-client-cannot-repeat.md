# After a client's upgrade, the same `open` or `send` was a conflict

**Found by** a tester of upgrades. It was a regression.

**How it showed.** A program opened a session or sent a message with a Pydantic model that had a default, and repeated that after its client was upgraded. It got `Conflict`.

**Cause.** The new client adds notes, such as which fields were unset, and the digest of a body covered them.

**Fix.** Notes change only the lowest 16 bits of a digest. Two bodies are the same if their plain JSON is, and they have the same notes or one has none.

**Test.** `tests/host/test_repeats.py`.

**Cost.** A repeat that differs only in having no notes at all, such as one that sets every default by hand, is taken for the same request, as it was before notes. A host cannot tell it from an earlier client's.
