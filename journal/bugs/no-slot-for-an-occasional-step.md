# A short step that came now and then found no slot

**Found by** a developer, in 90 drawn mixes of users and batch jobs on the simulated cluster. The users took two 0.5 s steps every 8 s, and were late in 46 mixes.

**How it showed.** Long calls took every slot while the users were idle. A user's next step waited for one to end, which was over 95 s beside calls of 600 s.

**Cause.** The kept slots followed the mean use of the last 30 s, which rounds to none for a user who thinks between turns. Earlier tests all had a steady stream of short steps.

**Not fixed.** Two versions kept an instance's last one or two slots for an hour after a short step. Testers broke both on real processes, and the mechanism was removed.
The counts include [light turns](light-turn-waits-behind-jobs.md) and [a faster line](line-of-turns-moves-too-slowly.md), which stay. Without the last slots, 41 mixes are late.

| Kept from | Mixes still late | What it broke, with 7 of 8 slots busy |
|---|---|---|
| Any call with no sign of being short, for up to 300 s | 23 | A session's first call stalled beside the idle slot, with nothing else queued |
| Only a backlog, for 30 or 300 s | 30 | A gather of three calls counted as a backlog in every round. Under a 20 s deadline it never ran |

A slot that is given up soon enough for such callers is taken by a long call before the occasional step comes. Only pre-emption, or running more calls than there are slots, could serve both.

**Tests.** `tests/known/test_fairness.py::test_a_user_who_comes_now_and_then_finds_a_slot_beside_long_calls` shows the bug. `tests/policy/test_slots.py::test_the_last_slot_does_not_stand_idle_with_no_backlog` guards against the first version.
