# While the ledger was slow, a dead sandbox was never missed

**Found by** a tester of the core.

**How it showed.** With syncs of 0.5 s everything still committed, but a killed sandbox's call was not sent elsewhere for as long as the disk stayed slow.

**Cause.** A host that has not heard from the ledger for 0.625 s supposes that it may be cut off, and starts every instance's 1.25 s of silence again. With slow commits that happened before every beat.

**Fix.** The ledger is overdue only after twice the shortest of its last three gaps, or once the host refuses requests. With a quick ledger the limit is what it was.

Waiting for the 2 s at which a host refuses requests would be simpler. But a host that is cut off for 1.5 s would then give up on every instance, and run all its steps twice.

**Cost.** With a slow ledger, a host that is really cut off may suspect its instances, and repeat their steps. **Test:** `test_a_dead_sandbox_is_missed_although_the_ledger_is_slow` in `tests/host/test_drains.py`.
