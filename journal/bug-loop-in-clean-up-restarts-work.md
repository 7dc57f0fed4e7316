# A loop in a clean-up let a cancelled agent's work go on

**Found by** a tester who checked a record of clients' requests.

**How it showed.** With `finally: for m in machines: await destroy(m)` and then `task.cancel()`, the task started new calls seconds after the cancel.

**Cause.** A second wait at one place counted as polling if any frame named `done`, and Stoker's own `Future.__await__` does. So did `if not task.done()` after the loop, and a sleep between two calls.

**Fix.** Only the agent's frames count, and only the code of the innermost loop (`replay/paths.py`). A loop polls if that names `done`, or if it waited for nothing but sleeps in a round. A `while` that makes calls may be watching a flag, or the outside world. It counts after 100 rounds, so that it cannot hang.

**Tests.** `test_a_loop_of_calls_in_a_clean_up_lets_no_earlier_work_go_on` and `test_a_clean_up_that_polls_a_flag_does_not_hang` in `tests/workflow/test_clean_up.py`.

**Cost.** A `while` that watches a flag and makes calls goes round 100 times for nothing. A `for` that does so runs out.
