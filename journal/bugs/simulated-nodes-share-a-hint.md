# A simulated sandbox's controller crashed when a step was sent again

**Found by** a developer, who ran the published crowds again.

**How it showed.** `benchmarks/crowds.py --first 1000 storm_s=40` first failed on the client's new `InDoubt`, which its users did not catch. They now try again, as after any refusal.
Then seed 1017 failed the controller's assertion that the next job is a queued one.

**Cause.** The dispatcher revises a step's `Hint` in place for each attempt, and the simulated network passes messages by reference. So the record of a job that was still queued changed.
The scheduler looked for it in another record's queue, failed to remove it, and started it twice. Between real nodes a message is encoded as it is sent, and a host is never an instance's node, so only simulations were affected.

**Fix.** The simulated network copies a `Run`'s hint. A copy in the dispatcher would do as well, and would cost every real step.

**Test.** `tests/sim/test_network.py`. All 20 seeds of the case now finish.

**Cost.** Two small copies for each simulated step, which I did not time.
