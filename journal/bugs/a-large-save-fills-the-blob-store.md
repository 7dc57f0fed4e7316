# A directory that did not fit stopped every tenant

**Found by** a review, in simulation.

**How it showed.** With room for 200 MB, one call that wrote 250 MB paused all sessions, and still did 30 minutes later. So did six calls of 100 MB. Nothing named them.

**Cause.** A save is charged to nobody until it commits. It wrote packs up to the store's hard limit, and then tried again for ever while it held them.

**Fix.** A pack is written only if it fits under the quota, which leaves the headroom free. Otherwise the save deletes what it has written, and waits until there is room for more than that. Its waits grow and are random, so saves that crowd each other out come apart. The status names the call and its session.

**Not chosen.** A check of the whole size beforehand would refuse files that compress well. Failing the call would lose its work for a shortage that may pass.

**Cost.** One question to the members for each pack. A save of under 1 MB asks none. While a large save is being tried, tenants can be held back as by any other use of the quota.

**Test.** `tests/host/test_directories.py::test_saves_that_do_not_fit_hold_nothing_and_stop_nobody`.
