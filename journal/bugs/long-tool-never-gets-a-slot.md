# A long tool never got a sandbox slot

**Found by** a tester of overload.

**How it showed.** One session's 24 agents made 0.5 s calls on 8 slots, and no other session's 3 s test started while they ran. A session
of 40 agents that had run tests for 40 s did the same to a newcomer.

**Cause.** A long job started only when no short one was queued, and nothing aged. Among long jobs, slack falls by all that an agent has queued, so an
old, wide turn was always first. The rule that rescues a session from a standstill left out stateless jobs.

**Fix.** Once short jobs have taken every free slot for 2 s, a long one gets the next slot that is not kept for short steps. The standstill rule counts all long jobs.

**Test.** `tests/policy/test_fairness.py::test_a_long_tool_gets_a_slot_beside_a_busy_session`.

**What failed.** The first version counted the 2 s from when a long job last started. In a sandbox full of long jobs that is nearly always over 2 s, so short steps
would have lost their priority just where they need it. An existing test of the order caught it. The time now runs from when a short job first passed a long one.

**Cost.** Where short steps alone saturate a sandbox, they give up a slot to a long one every 2 s. Stateless long steps follow slack less strictly once a queue is over 5 s long.
