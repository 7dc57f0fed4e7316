# A waiting `result()` returned the result of the next session with its id

**Found by** a tester of the core, after a code review had it as a lead.

**How it showed.** A handle from `session(id)` waited at a host that was paused for 2 s. The session was deleted and its id used again, and the call returned the other user's result.

**Cause.** A handle learnt its generation only for changes and events. `result`, `status` and `timeline` asked by id alone.

**Fix.** Every call pins the handle. `status` takes the generation from its reply, since asking first would load a session that is out of memory.

My first version asked again whenever a status had another generation than the handle. The simulator's client that strips generations sent it into endless recursion. It now asks again only if its own request named none.

**Cost.** One more request for a new handle's first `result` or `timeline`. **Tests:** `test_a_handle_keeps_to_the_first_session_that_it_has_seen` and `test_a_wait_that_is_repeated_does_not_cross_to_the_next_session` in `tests/client/test_reused_ids.py`.
