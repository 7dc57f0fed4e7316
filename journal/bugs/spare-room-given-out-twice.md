# The door gave out a spare pool's room twice

**Found by** a developer, on the simulated cluster, in the control runs for [another bug](../open-scheduling.md#light-users-beside-a-partly-busy-pool). It was a regression from [the pass for spare pools](door-shut-for-the-wrong-reason.md).

**How it showed.** Jobs held 20 of 32 sandbox slots. A crowd opened sessions, typed for 3 s, and then made 1 s calls on 8 model slots. The door admitted 18, and their steps took 13x at p99. 7b4c84e admitted 12, at 2.0x.

**Cause.** The pass compared the pool's free slots only with the sessions that it had let in itself, and that count decays from the first moment. Those that came by the line and were still typing did not count, so their room was given out again.

**Fix.** Every session that opened in the last 5 s and has taken no step counts against the free slots. The pass can only refuse more than it did. The same crowd now has 12 admitted, at 2.0x.
Of 25 simulated crowds, on five mixes of pools and load with 0 to 7 s of typing, 16 were over 3x before and 6 are now. On 7b4c84e one was, and one more was at 3.0x.

On real processes, beside 30 jobs and with 3 s of typing, the door admitted 14 before and 6 now, in each of two runs. Their steps took 2.0x before and at most 1.3x now, so only the simulator has shown the miss.

**Test.** `tests/policy/test_opening.py::test_a_spare_pool_s_room_is_not_given_out_twice_while_users_type`.

**Wrong guess.** I first blamed the limit on silent sessions, which expects them to use the pools as earlier ones did. Turning the pass off showed the cause.

**Cost.** Light users beside a busy pool are refused a little more: 198 of 320 against 179, in the worst of five cases. Any tenant's silent sessions count, and twice in their first 0.3 s.
