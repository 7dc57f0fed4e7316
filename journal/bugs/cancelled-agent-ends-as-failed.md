# A cancelled agent ended as failed

**Who found it.** A tester of agents and replay.

**How it showed.** It had an unhandled failed event, and its clean-up slept.

**Cause.** Such an event fails an agent as soon as no call is running.

**Fix.** That rule waits while the agent is being cancelled.

**Cost.** None.

**Test.** `test_a_cancelled_agent_ends_as_cancelled_though_an_event_has_failed` in `tests/workflow/test_cancelled_waits.py`.
