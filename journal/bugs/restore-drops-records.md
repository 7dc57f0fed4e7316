# A restore dropped records and settings

**Who found it.** A tester of the operator's tools.

**How it showed.** A restore into more shards forgot deleted ids and the cells' capacities. A
retired founder's number could not be used again. `--restore` lost a budget and the file's `shards`,
and a start dropped a server that only the gateway used. An old backup passed a quota that it did
not fit, and revoked tokens came back unannounced.

**Cause.** Each path kept only what its author thought mattered.

**Fix.** All of these are carried over. Old histories count towards the blobs' quota, and the
restore names the tenants whose tokens it brings back.

**Cost.** Each new shard gets a copy of its old shard's tombstones.

**Test.** `tests/cells/test_whole_backups.py`.
