# A shard that came back waited out a grace again

**Who found it.** The simulator, in CI. An unrelated change moved the timing of one seeded trial.

**How it showed.** Every node was killed, and then the two hosts stalled in turn. Bindings that were revoked at 26 s were not over until 89 s, and the trial reported no progress.

**Cause.** Each takeover began the wait of 38 s again, even on a host that had already seen that revocation and been counting.

**Fix.** A host remembers when its wait for a revocation ends. That is as safe as if it had owned the shard throughout, since it counts on one clock from after the commit, and still waits out its own later promises.

**Cost.** A small entry for each recent revocation. A host that has never owned the shard still starts from nothing. One whole wait is longer than the 25 s that a trial may stand still, so another seed could fail in this way. I left that limit as it is.

**Test.** Seed 3002 of `test_the_promises_hold_through_random_faults` in `tests/sim/test_grace.py`.
