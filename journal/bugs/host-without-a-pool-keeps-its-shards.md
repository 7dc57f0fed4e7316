# A host that reached no working instance of a pool kept its shards

**Found by** a tester of the core. The release of format 2 has it too.

**How it showed.** One link was cut. The first host then reached three sandboxes and no model server, and the second one sandbox and both model servers. The first host's sessions stood still until the link healed. So did those of a host whose only reachable model server answered 503, or had spent its quota.

**Cause.** Reaching none of a pool counted the same as reaching under half of it, so neither host was the better one. And a server that refuses work, and so is sent none, counted as reached.

**Fix.** A host yields to one that reaches all its pools and one more, whatever the numbers.

**What was undone.** At first a refusing server no longer counted either. I expected shards to move back whenever it was tried again, and took that for harmless. A tester showed that it is not: under a partition and a periodic rate limit, each move revoked the sessions' sandboxes, and 20 s methods that need no model started 18 times and never ended. That is worse than the wait, so this form is still open.

**Tests.** The last of `tests/host/test_placement.py`, and the last of `tests/host/test_reach.py`.

**Cost.** During such a partition all sessions may share the smaller side's sandboxes.
