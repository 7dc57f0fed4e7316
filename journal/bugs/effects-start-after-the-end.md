# A timer rang after a return, and a timed-out task fell back after a cancel

**Found by** a tester of cancellation.

**How it showed.** `call_later(1, deploy)` fired after the agent had returned, while its last call ran. And a task that was cleaning up after its own `timeout` when the cancel came went on into `except TimeoutError:`, emitted an event and started a call.

**Cause.** Timers were released whatever the outcome. A task that is handling a cancellation is left to finish, and nothing could stop it in the middle of the step in which it left the handler.

**Fix.** Once the agent is ending, a timer of its own rings only if clean-up set it. The cancellation that a task is handling becomes final: `uncancel` no longer lowers the count below it. So `asyncio.timeout` passes the `CancelledError` on, as it does for a task that was cancelled twice. Timeouts inside the clean-up work as before.

**Limits.** A task that itself catches that `CancelledError` runs on to its next wait, and is cancelled there.

**Tests.** `test_a_timer_does_not_ring_after_a_return` and `test_a_task_that_had_timed_out_cleans_up_and_does_not_fall_back` in `tests/workflow/test_wind_down.py`, and `test_like_asyncio.py`.

**Cost.** None measured.
