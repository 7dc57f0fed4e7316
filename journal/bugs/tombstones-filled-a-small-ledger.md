# The records of deleted ids filled a small ledger for good

**Who found it.** A tester of the blob store.

**How it showed.** With 4,096 shards and a quota of 16 MiB, a cluster with no sessions refused every new one.

**Cause.** Each deletion had a key of its own, each shard kept its last 1,024 for ever, and older ones went only at another deletion.

**Fix.** A shard's upkeep packs them under few keys, and forgets all but the last after a day, which is what the reference promises.

**What did not work.** Forgetting them early when the ledger is full would let a late request reach a reused id within the promised day. The first version never added to a pack, so most held only four, and the ledger was still full after 90,000 deletions.

**Cost.** One small write for a shard that has had four deletions since its last pass. A day's deletions still take about 50 bytes each, and a shard's day begins again when it changes hosts.

**Test.** `tests/host/test_generations.py::test_tombstones_take_few_keys_and_leave_an_idle_shard_after_a_day`.
