# A cancel in a leftover task was undone

**Who found it.** Testers of agents and of objects.

**How it showed.** After a return, a background task cancelled a call and was told `True`. The call went on, its dependent ran, and an object kept a write that had timed out.

**Cause.** Stoker keeps a call going when it cancels a leftover task that only waits for it. It did so by giving the call a new future at any cancel.

**Fix.** Stoker's own cancel now wakes the waiting task and leaves the future alone, so every other cancel is real. At first an abandoned `gather` still swallowed the call's failure, so it gets a cancelled stand-in. On Python 3.11, `wait_for` passes the cancel on a turn later, and is recognised by its waiter.

**Cost.** It relies on a few private parts of asyncio, which `workflow/replay/waiters.py` holds.

**Test.** `test_only_a_leftover_tasks_own_cancel_reaches_anothers_call` in `tests/workflow/test_cancelled_waits.py`.
