# Open bugs in clean-up

Their tests are in `tests/known/test_replay_loop.py`. A tester of the latest fix found them, and read their causes from the code.

Earlier work that a clean-up can refer to stands by, and Stoker guesses from the clean-up's frames whether it is waiting for that work. The
guess errs in both directions.

**Work is dropped.** A clean-up that fills a queue before its first wait no longer refers to the queue when it is looked at. A worker that
is busy, or that waits through `wait_for`, is not seen to be woken. A sleep under `shield` or `gather` is not taken for a grace period. All
of these work under loop rules 2, where every task runs on until the agent's function has ended.

**Work goes on.** Any sleep or wait for a lock, by any task that cleans up with the agent, releases all that stands by. It is cancelled
again only when no task is cleaning up. That came with the fix that lets a sleep give work time. We kept that fix, since the silent loss
that it mends is worse.

Four testers in a row each found new gaps after the last one's had been closed, so one more case will not end this. The plain rule that is
left to try is to let whatever a clean-up can refer to, as of the cancellation, run until that clean-up ends. It would delete the analysis
of polling. Its price is that `finally: await log(); task.cancel()` lets the task run during `log`, as it does in plain asyncio.
