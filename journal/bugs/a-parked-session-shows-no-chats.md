# A parked session shows no chats

**Who found it.** A tester of tenants and clients.

**How it showed.** `show --chats` said that a session which was parked for blocking had no chat.

**Cause.** It was not replayed, for fear of blocking a worker, and the empty result was given as the answer.

**Fix.** The dry replay stops before the steps that have not run. If those are unknown, the request is refused.

**Cost.** None.

**Test.** `test_a_session_that_was_parked_for_blocking_shows_its_chats` in `tests/host/test_true_answers.py`.
