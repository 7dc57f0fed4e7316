# A task that a clean-up woke, or gave time, took no step

**Found by** a tester who compared rules 3 with rules 2.

**How it showed.** With `finally: stop.set(); await sleep(3); task.cancel()`, the task's last call never ran. Nor did that of a writer whose queue the clean-up had filled.

**Cause.** Work on standby went on only if the clean-up waited for it or polled.

**Fix.** A task goes on when a queue or an event wakes it, since only what is spared can have done that. A clean-up's sleep outside any loop lets all that stands by for it go on.

**Test.** `test_work_that_a_clean_up_wakes_or_gives_time_goes_on` in `tests/workflow/test_clean_up.py`.

**Cost.** A task that the clean-up cancels only after a sleep runs until then, as under rules 2.
