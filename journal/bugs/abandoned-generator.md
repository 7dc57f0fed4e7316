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

## What went wrong in the first fix

A tester of the change broke out of a generator that was inside an `asynccontextmanager`. The agent failed with "asynchronous generator is
already running", or the lease was released before the generator's own clean-up had ended. The loop had closed both generators at once,
although the inner one was the outer one's to finish. It now closes only those that no other abandoned generator leads to, also at the
agent's end. `test_a_generator_that_is_left_early_closes_the_ones_that_it_holds_itself` in `tests/workflow/test_wind_down.py` shows it.
