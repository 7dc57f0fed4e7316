# A dropped generator kept its lock

**Who found it.** Testers of values and of frameworks.

**How it showed.** An agent that left an `async for` early hung on a semaphore. A LangGraph graph ran on after a `break`, and charged twice.

**Cause.** The loop held every async generator until the agent ended, because the collector's timing does not replay.

**Fix.** After each turn, the loop closes the generators that only it holds, and notes the turn among the [recorded decisions](../recorded-decisions.md). Once the agent's function has ended, the old order holds unless a clean-up is running, since a generator's `finally` may wait for a leftover task.

**Cost.** Each step with an open generator stores one more small record. A generator that its own frame refers to still closes only at the agent's end.

**Test.** `tests/workflow/test_dropped_generators.py`, and the random programs of `tests/workflow/test_rarer_constructs.py`.
