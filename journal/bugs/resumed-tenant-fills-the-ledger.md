# A tenant that resumed stored all its waiting events at once

**Found by** a tester of the operator's tools, on real processes and with no fault.

**How it showed.** With a quota of 64 MiB, 120 sessions each emitted 1 MB, and their tenant was paused at 74%. It deleted 15 sessions, as the message advises. The ledger then went to 121%, and another tenant had 58 of 60 messages refused.

**Cause.** The end of a pause let every session's waiting calls go in one event of the core, and space is judged only between events. Even then it was judged at once only after a step's result. Any other growth was judged in the next turn of the loop, when many more values could have been taken.

**Fix.** Once an event has proposed 128 KB, each further session with something to store gets an event of its own. That also covers a commit that releases the withheld records of many sessions. The host judges space after each 128 KB, whatever the records are, so messages and the arguments of new sessions count too. The tester's script now stays at 73%, and no message of the other tenant is refused.

**Test.** `tests/host/test_held_for_space.py::test_a_tenant_stays_within_its_share_through_pauses_and_loses_nothing`.

**Cost.** Two additions for each record or event, and at most one more review of space for each 128 KB. A session that is put off waits for its tenant's next turn on the host. Neither was measured.
