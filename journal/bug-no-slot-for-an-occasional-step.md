# A short step that came now and then found no slot

**Found by** a developer, in 90 drawn mixes of users and batch jobs on the simulated cluster. The users took two 0.5 s steps every 8 s, and were late in 46 mixes.

**How it showed.** Long calls took every slot while the users were idle. A user's next step waited for one to end, which was over 95 s beside calls of 600 s.

**Cause.** The kept slots followed the mean use of the last 30 s, which rounds to none for a user who thinks between turns. Earlier tests all had a steady stream of short steps.

**Fix.** For an hour after a short step, an instance of 4 to 8 slots keeps one, and a larger one two. Calls with no sign of being short cannot take them.
With [light turns](bug-light-turn-waits-behind-jobs.md) and [a faster line](bug-line-of-turns-moves-too-slowly.md), 23 mixes are still late. [The open list](open-scheduling.md) has them.

**Tests.** In `tests/policy/test_slots.py`: `test_a_user_who_comes_now_and_then_finds_a_slot_beside_long_calls`, and `test_long_calls_that_need_every_slot_get_them_in_the_end` for its limit.

**What failed.** At first only sessions with a brief record could use these slots. That shut a new session out of a tool that is known to be brief, and three older tests failed.
Keeping them for ever was not built: three servers on four slots may be waiting for a fourth call. So they are given up when no other call has started for 300 s.

**Cost.** Long calls lose up to a quarter of a small instance, an eighth of 16 slots and 3% of 64. A program that needs every slot at once can wait 300 s for the last.
