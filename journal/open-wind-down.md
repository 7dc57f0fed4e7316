# Open: messages and clean-up under rules 3

A tester of cancellation found these on real clusters, after the wind-down had been reworked once. No fix has been tried, and none has a test yet. The first seven did not occur under rules 2.

1. A cancel spares a shielded or awaited method of an object, but cancels the methods queued before it, so a debit commits without its credit. `_shelter` ignores a call's lane.
2. After `asyncio.wait([receive, call])`, the next receive takes the same message. The rule for what counts as read ignores `return_when`.
3. In a restart's `finally`, `wait_for(confirm(), 6)` times out although its answer was acknowledged.
4. `finally: await wait_for(task, 30)` is cut short if that task awaits an older one.
5. After a cancel, an async generator's `finally: await destroy(machine)` is skipped.
6. Two `create_task(receive())` with a wait between them swap messages if the second is awaited first.
7. The only remaining listener can starve after one timed wait.
8. A message is lost to `wait_for(receive())` in a failing `TaskGroup`, or to a finished, unread `gather` at a restart.
9. `call_later` fires after a return, and a timed-out task's fallback runs after a cancel.

This is the second tester in a row to find nine bugs here. That suggests that inferring what an agent waits for from asyncio's internals is too intricate a rule.
