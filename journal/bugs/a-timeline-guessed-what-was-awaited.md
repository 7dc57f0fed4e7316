# A timeline guessed which call an agent was waiting for

**Who found it.** A tester of timelines.

**How it showed.** While a background call ran beside the call that the agent awaited, the critical path named the background call, because it was older.

**Cause.** A span learns what waited for it only [from its outcome](../true-causes.md).

**Fix.** When a timeline is read, the host asks each agent that has several open calls which of them it is not waiting for. The agent's run follows its own task through tasks, `gather` and dependencies. Reporting that after each step was the other option, but every step would pay for it.

**Cost.** One message to a worker for each such agent, up to 100 and half a second in all. Past that, and in a parked session, the path takes the oldest call as before.

**Test.** `test_the_path_of_a_turn_under_way_is_the_call_that_is_awaited` in `tests/page/test_history.py`.
