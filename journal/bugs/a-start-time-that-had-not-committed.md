# A start time that had not committed

Seed 291 of `python -m tests.sim.campaign --frames`, at commit `fa3fec0d`, reported `two_values`. A child agent saw the time as 31.009 s in one run, and as 29.295 s in the next. That is the most serious kind of failure, and I expected a lost frame.

No frame was lost. The child was called at 29.295 s, and a takeover held its launch up for over a second. So it was given a later clock, and a `Began` record was proposed. A child runs on while that record commits, and only its calls wait. This one slept for no time, and the trial's witness noted the clock from inside its code. The host was killed 69 ms later, and a trace shows that `Began` never committed. The heir replayed the child from the time of its call.

Nothing that a client, a tool or another agent can see followed from the first value, so no promise was broken. Frames mattered only in that they changed the seed's timing.

| Option | Why or why not |
|---|---|
| Launch a late child only once its `Began` has committed | It costs a commit for every 16 children of a wide fan-out, and buys nothing that anyone outside can see. Decisions run ahead of their records in the same way |
| **Have the witness compare the start only once the clock has moved** | An outcome moves the clock, and it commits after `Began`. From then on the witness compares both the time and the start, which is one value more than before |

With that witness the seed passes on the same commit.
