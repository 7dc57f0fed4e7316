# An async generator that was left early kept its lock

**Found by** a tester of values.

**How it showed.** After a `break`, the generator's `async with` and `finally` did not end until the agent did, so the agent hung on its own semaphore.

**Cause.** asyncio closes a generator when it is collected. That moment can differ in a replay, so the loop held every generator to the end.

**Fix.** From rules 3, when nothing else can run, the loop closes each suspended generator that no task, timer or call leads to. It is the
search that finds dropped failures, so garbage collection plays no part. It now looks into large containers last, since the generator of
an `asynccontextmanager` is found a few references from its task.

**Tests.** `test_a_generator_that_is_left_early_is_closed` and `test_a_generator_that_is_held_stays_open` in `tests/workflow/test_loop_leaks.py`.

**Cost.** Only while a generator is suspended. CPU time for each entry, one run on a busy machine: 12 to 71 µs for steps inside an
`asynccontextmanager`, and 30 to 183 µs for 5,000 tasks that each have one. With many tasks and calls the search is made only every few
entries, and whenever no step is running.
