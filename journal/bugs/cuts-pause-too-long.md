# A partial cut paused sessions for longer than promised

**Found by** a tester of sessions.

**How it showed.** A message waited 5 s at a host that only clients could reach (the limit is 3). A stateful call waited 8.5 s at a sandbox that only hosts could reach (the limit is 7).

**Cause.** The host's wait for a commit ran its whole 5 s, though the host had stopped trusting the ledger after 2 s, and would have refused to answer anyway. The sandbox's case was three waits in a row: its lease, the host's notice of its silence, and then the 4 s for which a revocation must stand. A holder ends that last wait by saying that its work is dead, but it learnt of a revocation only from the ledger.

**Fix.** Every wait on a shard ends when its ledger stops being confirmed. A host sends `Release` to the holder once the revocation has committed.

**What I dropped.** Having a sandbox release all of its bindings whenever its lease lapses. That would rebind every session after each outage of the ledger.

**Cost.** A commit that takes between 2 and 5 s now gives a 503, which clients repeat.

**Test.** The last two tests of `tests/host/test_cut_off.py`.
