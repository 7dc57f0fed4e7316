# A chat's history missed the edits after a cancel

**Who found it.** A tester of agents and replay.

**How it showed.** After an `ask` timed out, `history()` lacked what was added next, and a copy's history was empty.

**Cause.** Edits queued behind the cancelled call until the host had committed its cancellation.

**Fix.** Edits pass a cancelled call, and a copy shows its original's history until it has its own. The first attempt cut the shared transcript at once. A test of workers showed that the host could then see an open call's prompt change, so the edits go to a private transcript until the call settles.

**Cost.** None.

**Test.** `test_edits_after_a_cancelled_call_take_effect_at_once` in `tests/workflow/test_chat_views.py`.
