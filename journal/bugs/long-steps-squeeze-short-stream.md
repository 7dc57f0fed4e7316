# Long steps took three quarters of a sandbox from short ones

**Found by** a tester of scheduling. It was a regression from [an earlier fix](long-tool-never-gets-a-slot.md).

**How it showed.** One session's 90 s builds took a slot every 2 s until they held 12 of 16. Another tenant's 0.5 s steps reached 5.2x at p99.

**Cause.** The rule limited how often a long job passes waiting short ones, and not how many slots such jobs hold.

**Fix.** A tenant whose long jobs hold a quarter of the slots passes short ones only once in 60 s. On real processes four builds ran, and the short steps took 2.0x.

**Test.** `tests/policy/test_slots.py::test_long_steps_take_only_a_share_from_a_stream_of_short_ones`.

**Considered.** A hard cap would starve a fifth job behind four that never end. So the wait is bounded, and jobs of many minutes still gain a slot a minute.

**Cost.** Beside short steps that saturate a sandbox, a tenant's long steps get little more than a quarter of it.
