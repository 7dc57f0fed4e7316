# Clean-up under `gather`, `wait` or in a generator was cut short silently

**Found by** a tester who checked a record of clients' requests.

**How it showed.** `gather(job(), other())` was cancelled, and `job` had `finally: await a; await b; await destroy()`. `destroy` never ran, and the session ended as cancelled with no error.

**Cause.** Tasks stood by only for the agent's own function, which ends at the `gather`'s first cancelled child. Generators were closed after all tasks had been cancelled.

**Fix.** Tasks that begin to clean up together form a cohort, and work stands by until the last of them is done. The first cohort, and a generator, can keep any task. A leftover task keeps only those that it made, so workers that share a queue still clean up together. A generator that leads to a future or a queue is closed before tasks are cancelled.

**Tests.** `test_a_clean_up_keeps_its_tasks_wherever_it_runs` and `test_leftover_workers_that_share_a_queue_clean_up_together` in `tests/workflow/test_clean_up.py`.

**Limit.** A leftover task that turns late to a sibling finds it cancelled, as under `asyncio.run`.

**What I got wrong.** After a return no call is cancelled, so one that had been held back was neither cancelled nor started, and the agent hung. The random agents of `test_replay.py` showed it. A return now holds back no call, and one that stood by after a cancel is cancelled even if the agent goes on to return. `test_clean_up.py` has a test of each.

That fix first cancelled the calls of the clean-up's own tasks too, which a second tester found. It now covers only the calls from before the cancel.
