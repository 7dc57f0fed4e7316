# A host that missed a deploy still took shards

**Found by** a tester of the core, after [the first two fixes](absent-nodes.md).

**How it showed.** A host came back with version 1 after the others had had version 2. If the app no longer listed version 1 in `previous`, the host kept a third of the shards, parked their sessions, and opened new ones that no sandbox could run. If it did, a restart of the other hosts let it in for a moment, and `result()` raised for sessions that then finished normally.

**Cause.** "This version is needed" lived only in the memory of a host that had such sessions, and "this host is older" was read from the app's `previous`.

**Fix.** `host/shards/adoption.py`. A version is adopted once every present host has it, and the adoption names the versions that it replaced. Every host repeats the latest in its beats, which stay in the ledger. A host on a replaced version gets no shard while a host with the adopted one has been fit within 60 s.

**Wrong guesses.**

- Adopting at the first `open` on a version. A host that died within a beat of that open took the knowledge with it.
- Refusing an adoption while any stored beat had the last version. A dead host's beat then held it up for a minute, which is the very case.
- Ranking hosts by all the versions that were ever needed. Each deploy that drops an old version would then pile every shard on the last host to be restarted.

**What a tester found in that.** I had forbidden adopting a version that any stored beat listed as `previous`. So a rollback was never adopted while a retired host's beat stood, and every restart then waited a minute. And a version that had been rolled back was never adopted again, because the hosts that had it also had the old one. Now only a host that *lacks* the adopted version waits, and a drained host's last beat is not waited for. Also, a host's first beat overwrote the adoption that it alone had recorded, so it now reads its last beat first.

**Cost.** A rollback cannot be told from a missed deploy. In a rolling rollback the hosts that still have the newer version carry every shard, and if the last of them is drained or lost, and not started again, the others wait 60 s.

**Test.** The last five tests of `tests/host/test_absent_nodes.py`.
