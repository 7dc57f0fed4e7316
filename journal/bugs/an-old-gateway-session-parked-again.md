# A gateway session that 0.5.0 parked could park again

**Who found it.** A tester of the gateway.

**How it showed.** Thousands of timeouts had parked a session for blocking. After the upgrade, a resume replayed into the same step.

**Cause.** The wait on every open call took quadratic time, and we had kept it for old journals. Its first replacement woke the agent one turn of the loop later, which could change the order of a journal's calls.

**Fix.** One stand-in takes the place of the calls in `asyncio.wait`, and wakes it from a callback of each call, in the very turn in which the call itself would have. A call that had already ended is given to the wait as before. New sessions use the same stand-in.

A session that the real 0.5.0 had parked with 3,477 open calls was resumed after an upgrade. It gave its stored reply, and took a new request.

**Cost.** An old journal's replay still asks each open call whether it is done at each wait. That is one loop in C, where it was a callback added and removed for each.

**Test.** `test_an_old_sessions_replay_does_not_watch_each_open_call`, and `test_an_old_session_wakes_in_the_same_turn_as_if_it_watched_each` beside it.
