# An old cancel made a session expendable

**Who found it.** A tester of sessions.

**How it showed.** An agent carried on from a Stop. Many turns later it blocked, and was ended where it should have parked. In a pause for space, its results were dropped after 30 s.

**Cause.** The host took it to be cleaning up until it restarted.

**Fix.** A message that is delivered after the cancel ends that state, on this host and after a replay.

**Cost.** A clean-up that receives a message parks or waits like any other work, until it is cancelled again.

**Test.** `test_an_agent_that_has_carried_on_from_a_cancel_is_not_taken_to_be_ending` in `tests/host/test_exact_replays.py`.
