# A failed `add` outlived the `truncate` that removed it

**Found by** a rerun of the earlier testers' scripts.

**How it showed.** An agent added a tool's future to a chat, handled the tool's failure, and truncated the chat to where the turn began. The next `ask` still failed with that error.

**Cause.** The fix in [chat-asked-without-a-failed-add.md](chat-asked-without-a-failed-add.md) made the first call after a failed `add` fail always. That guards against a prompt that lacks a part, but after such a `truncate` the prompt is the same whether or not the `add` failed.

**Fix.** Each `add` that can fail notes the chat's length when its turn comes. A `truncate` to that length or less drops it, and all later ones, from what the chat's calls depend on. To drop them at every `truncate` would be wrong: one that keeps the place of the `add` leaves the gap in the prompt.

**Test.** `test_a_failed_add_counts_unless_it_is_truncated_away` in `tests/workflow/test_chats.py`.

**Cost.** One more local edit for each such `add`. A `truncate` that is made while a call before the `add` still runs cannot know the place, so one call fails, as before.
