# A clean-up that asked a copy of a chat hung

**Found by** the random agents of `tests/workflow/test_replay.py`, run with a cancel at a random entry.

**How it showed.** After `chat.add(call)` and a cancel, `finally: await chat.copy().ask(...)` never ended.

**Cause.** The chat's edit stood by like a call. Edits are not among the agent's calls, so nothing cancelled it, and the copy was not seen to wait for it.

**Fix.** An edit is never held back, and a wait is followed into the chat that was copied.

**Test.** `test_a_copy_of_a_chat_in_a_clean_up_keeps_what_the_chat_s_edits_wait_for` in `tests/workflow/test_clean_up.py`. **Cost.** None.
