# A cancel was ignored at an `emit`

**Who found it.** A tester of agents and replay.

**How it showed.** An agent that awaited a queued event ignored a cancel and its own timeout. In an anyio scope the loop spun, and the session parked.

**Cause.** An event cannot be cancelled, and asyncio then holds the task's cancellation until the event is done.

**Fix.** The task is woken at once, and the event goes on.

**Cost.** On Python 3.11, `wait_for` cannot leave its future running, so it withdraws an event that is still queued.

**Test.** `test_a_timeout_ends_the_wait_for_a_queued_event` in `tests/workflow/test_cancelled_waits.py`.
