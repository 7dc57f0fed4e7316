# Held turns went one in 10 s, even where holding them helped nobody

**Found by** the review of overload, as a limit of [the first fix](turn-never-leaves-the-gate.md).

**How it showed.** Sixty sessions began endless turns of 4 s tools on 16 simulated slots. Some had taken no step after 100 s, though there was no short step or cache to protect.

**Cause.** Room comes only when a turn ends. Without it, the window and the gate each let one turn go in 10 s, on a fleet of any size.

**Fix.** A turn that has waited 30 s goes at one a second, or one for every 16 slots, while every pool's caches are at most half full and no short step has lately waited longer than it ran.
It then waits in an instance's queue, where every session gets its turn.

**Tests.** In `tests/policy/test_passes.py`: `test_no_turn_waits_over_a_minute_at_the_gate`, `test_every_session_of_a_crowd_with_endless_turns_of_long_steps_goes_on`, and `test_overdue_turns_go_no_faster_while_short_steps_queue` for its limit.

**Considered.** A fixed limit on every wait would let a whole waking crowd start. All its short steps would then be late, where now one of each turn is.

**Cost.** More turns share the slots, so those that began first end later. Short steps can rise to about twice their service time before the line slows again.
