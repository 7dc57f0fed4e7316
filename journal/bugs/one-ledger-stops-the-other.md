# Losing one of two ledgers stopped the sessions of both

**Found by** a tester of sessions.

**How it showed.** With the second ledger's members dead, 0 of 24 sessions answered, though about half were stored on the first. With the first ledger dead, no message was even taken. Another tester found that a host which alone was cut off from the second ledger kept that ledger's shards.

**Cause.** Two things were one for the whole cluster and should have been one for each ledger. Hosts beat only through the first ledger, so "alive" meant "can commit to the first". A sandbox's lease was renewed only when every ledger answered, and a sandbox without a lease runs nothing.

**Fix.**

- Each host has a `Heartbeat` in each ledger, and a shard's owner is judged by its beats in that shard's ledger. The plan of placement is still made for all shards, and each heartbeat carries out its own part. A host that misses a ledger which another reaches is unfit in that other's eyes.
- A sandbox still has one lease, since its fuse kills all of its stateful work at once. The lease covers a *set* of ledgers. It lapses when any of them falls silent, and the next lease begins with those that still answer. A ledger rejoins the set at its first answer, and only a covered ledger's bindings are read.
- A sandbox reports the ledgers that it misses. A host that reaches one of those treats the sandbox as down.

**What I considered and dropped.** A lease for each ledger is the obvious design, but it needs a fuse for each, and shared workers hold objects of several ledgers. My first sketch lacked the third point. A sandbox that alone missed a ledger would have looked healthy, and its sessions of that ledger would have waited for ever, which was worse than before.

**Cost.** When a ledger is lost, the objects of the others are killed and restored once, after 3.5 s. Each host now writes five beats a second to every ledger, where it wrote to one and read the rest once a second. I did not measure that. A node still cannot *start* while a ledger is lost, since it checks that they all belong to one cluster, and the directory and the global controller's election are still in the first.

**Test.** `tests/host/test_several_ledgers.py`. A test that counted the reads of other ledgers' heads went with that code; its checks on takeovers remain.
