# A short step that came now and then found no slot

**Found by** a developer, in 90 drawn mixes of users and batch jobs on the simulated cluster. The users took two 0.5 s steps every 8 s, and were late in 46 mixes.

**How it showed.** Long calls took every slot while the users were idle. A user's next step waited for one to end, which was over 95 s beside calls of 600 s.

**Cause.** The kept slots followed the mean use of the last 30 s, which rounds to none for a user who thinks between turns. Earlier tests all had a steady stream of short steps.

**Fix.** For an hour after a short step, an instance of 4 to 8 slots keeps one, and a larger one two. They are kept only from a backlog.
With [light turns](bug-light-turn-waits-behind-jobs.md) and [a faster line](bug-line-of-turns-moves-too-slowly.md), 30 mixes are still late. [The open list](open-scheduling.md) has them.

**Tests.** In `tests/policy/test_slots.py`: `test_a_user_who_comes_now_and_then_finds_a_slot_beside_long_calls`, and the three tests after it for its limits.

**What failed.** At first only sessions with a brief record could use these slots. That shut a new session out of a tool that is known to be brief, and three older tests failed.
The next version denied them to any call with no sign of being short, for up to 300 s. It left only 23 mixes late, but a tester found that with 7 of 8 slots busy and no queue, a session's first call stalled beside the idle slot.
That was worse than the bug. A call now gets the slot if it may be short or if all that wait would fit.

**Cost.** A backlog of long calls loses up to a quarter of a small instance, an eighth of 16 slots and 3% of 64. If no other slot comes free, it waits 30 s for the last, or 300 s in a session that holds some already.
