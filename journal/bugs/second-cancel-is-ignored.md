# A second cancel was ignored

**Who found it.** A tester of agents and replay.

**How it showed.** An agent went back to work after a failed clean-up. Later cancels did nothing, and its next restart ended the session.

**Cause.** An agent counted as being cancelled for ever.

**Fix.** Each cancel is journaled, and reaches the agent unless its task is still handling a `CancelledError`. A cancel no longer ends a restart once the agent has taken another message, or has called `uncancel`. Giving cancels ids would not do, since a user who presses Stop twice would cut the clean-up short.

**Cost.** A clean-up that runs after its `except` block has ended is interrupted by a second cancel, as in asyncio. `Restarted` has a new field.

**Test.** `test_an_agent_that_has_carried_on_can_restart_and_be_cancelled` in `tests/host/test_exact_replays.py`.
