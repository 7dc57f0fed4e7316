# A loop in a clean-up let a cancelled agent's work go on

**Found by** a tester who checked a record of clients' requests.

**How it showed.** With `finally: for m in machines: await destroy(m)` and then `task.cancel()`, the task started new calls seconds after the cancel.

**Cause.** A second wait at one place counted as polling if any frame named `done`, and Stoker's own `Future.__await__` does. So did `if not task.done()` after the loop, and a sleep between two calls.

**Fix.** Only the agent's frames count (`replay/paths.py`). A loop polls if a condition can end it, and it calls `done()`, or sleeps and reads something that it shares with the work on standby. Any `while` counts after 100 rounds, so that it cannot hang.

**What I got wrong.** I first said that a loop polls if it waits for nothing but sleeps. A second tester showed that this froze the task of a clean-up that polls and reports progress, and still let work go on beside a spinner, a `TaskGroup` or an attribute named `done`. What a loop can see tells more than what it waits for. A third tester found that I missed `done()` in a generator expression. I had also let a wait for a lock count only if a task on standby shared it. But a callback or a shielded task can be the one that frees it, and the work was then lost, so I undid that. `tests/known/test_replay_loop.py` shows what this leaves open.

**Tests.** `test_a_loop_of_calls_in_a_clean_up_lets_no_earlier_work_go_on` and `test_a_clean_up_that_polls_a_flag_does_not_hang` in `tests/workflow/test_clean_up.py`.

**Cost.** A `while` that watches a flag and never sleeps goes round 100 times for nothing. A loop that sleeps and waits for the outside world lets the work go on, as under rules 2, if both use one `self`.
