# A late child's timers fired at once

**Who found it.** A tester of agents and replay.

**How it showed.** A child waited behind 10,000 calls, and its question's timeout of 5 s fired after 0.8 s.

**Cause.** Its clock began at its parent's call.

**Fix.** A child that starts over a second late gets a recorded start time. The first version took any child with no journal for new, once its session had woken. Random faults in the simulator showed one that had run before, and whose own child then strayed. So a child is new only if the step that called it is.

**Cost.** A new record, `Began`. A child that is held up across a takeover keeps its old clock.

**Test.** `test_a_child_that_was_held_back_gets_its_whole_sleep` in `tests/host/test_exact_replays.py`.
