# A task made with `asyncio.Task(...)` was unknown to the agent's loop

**Found by** a tester of values.

**How it showed.** Its failure left the session done, and a set of such tasks had another order in replay, which parked the session.

**Cause.** Only `create_task` numbers a task and tracks it. The constructor does not go through the loop.

**Fix.** From rules 3 it is refused, with a message that names `create_task`. The constructor does ask the loop to run its first step, and
that is where it is seen. Adopting it there would not do, since such a task hashes by its address.

**Test.** `test_a_task_that_the_loop_did_not_make_is_refused` in `tests/workflow/test_loop_leaks.py`.

**Cost.** One more check for each callback that has no arguments.
