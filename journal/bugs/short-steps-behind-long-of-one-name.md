# Short steps waited behind long ones of the same name

**Found by** a tester of overload.

**How it showed.** With one `shell` tool for `ls` and `pytest`, or short and long replies from one pool, 0.5 s steps took 40 times their service time.

**Cause.** A sandbox kept slots by a tool's name, so the long runs had the same claim to them. A model server kept none.

**Fix.** The host keeps each session's record at calls with like arguments, and sends it with the step. Slots are kept for each record, on model servers too.
Runs that turn out long no longer earn kept slots. On real processes the short steps took 1.1 to 2.0x.

**Tests.** `tests/policy/test_slots.py`: `test_short_steps_do_not_wait_behind_long_ones_of_the_same_name` and `test_sessions_that_mix_short_and_long_steps_do_not_take_the_kept_slots`.

**What failed.** A record by session and name alone cannot serve a session that runs `ls` and then `pytest`, so the arguments' opening was added.
Letting any class borrow half of the kept slots gave 3.0x in one real run on two sandboxes of 8. A call whose like was long now borrows none.

**Cost.** Up to a quarter of a model server's slots can stand free while long calls wait. Each step costs the host a few hashes and two table entries, and its hint is longer. That CPU time was not measured.

**Still open.** Long calls that look like their session's short ones: see [the open list](../open-scheduling.md).
