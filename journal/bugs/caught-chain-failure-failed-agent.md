# A chain's failure failed the agent that had caught it

**Who found it.** A tester of the frameworks.

**How it showed.** Two branches failed, the agent apologised, and its next restart failed with the second error.

**Cause.** LangChain drops its task for the second branch, and Stoker counted that as unhandled.

**Fix.** A task that a framework makes for itself is not counted. The test is who made the task, and not whose coroutine it runs, so `create_task(model.ainvoke(...))` still counts.

**Cost.** A few frames are read for each task of a `@durable` agent. Sessions that began on 0.5.0 or earlier keep the old behaviour, so that they replay.

**Test.** `test_an_agent_answers_only_for_the_tasks_that_it_made`.
