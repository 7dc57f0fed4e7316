# A session with one long tool running never got a slot for a second

**Found by** a tester of scheduling. It was a regression from [an earlier fix](long-tool-never-gets-a-slot.md).

**How it showed.** A session ran a server under test and asked for a test, beside ten sessions of 8 s tests on 4 slots. The test had not started after 60 s.

**Cause.** The standstill rule left out every session with a long job running. Once the queue was over 5 s long, some other session was always overdue, so the order by slack was never reached.

**Fix.** Every session with a waiting long job has a time at which it is due: 5 s after its last start, and with a job running no sooner than its slack is used up. The test now starts after 19 s on real processes, as under rules 2.

**Test.** `tests/policy/test_slots.py::test_a_session_with_one_long_tool_running_gets_a_slot_for_a_second`.

**Cost.** In a long queue, sessions take turns, and slack counts for less.
