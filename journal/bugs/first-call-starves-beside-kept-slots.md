# A lone short call starved beside idle kept slots

**Found by** a tester of scheduling. It was a regression from keeping slots by sessions' records.

**How it showed.** Six long calls and one session's stream of short ones ran on 8 slots. Another session's first 0.2 s call waited from 77 s to over 341 s, with a slot idle throughout.

**Cause.** Two slots were kept for sessions with a brief record, and a session can earn that record only by running.

**Fix.** When jobs have waited for 1 s and are no more than the kept slots, half of those are open to all for 5 s. A longer queue gets none, since lending half to a backlog had taken short steps to 3.0x.

**Test.** `tests/policy/test_slots.py::test_a_lone_first_call_gets_a_kept_slot`.

**Cost.** The first such call is still a second late. A long call can take half of the kept slots. [What remains](../open-scheduling.md).
