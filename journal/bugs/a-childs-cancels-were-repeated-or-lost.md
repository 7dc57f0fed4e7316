# A child's cancels were repeated or lost

**Who found it.** A tester of agents.

**How it showed.** Each replay cancelled a child again that had carried on and restarted. A second cancel was lost if the host died before it committed. And no second cancel reached a child or a task that its agent was still awaiting.

**Cause.** A replay knew only whether a child's journal had a cancel. An agent that awaited the same future as at the first cancel was taken not to have heard it.

**Fix.** A child's cancel carries its number among its caller's, a restart keeps the last, and a replay sends only a higher one. A repeated cancel goes down through tasks and `gather`s to whatever has gone back to work.

**Cost.** A field of `Restarted`.

**Test.** Two in `tests/host/test_exact_replays.py`, and `test_a_repeated_cancel_reaches_an_awaited_task_that_has_gone_back_to_work`.
