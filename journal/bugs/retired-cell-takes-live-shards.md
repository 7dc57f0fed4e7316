# A retired cell came back and took live shards

**Who found it.** A tester of cells.

**How it showed.** A retired cell's number went to a new cell, and the old machines rebooted. They
received most of the new cell's shards. In another case, an old cell moved its shards into a
restored copy of its cluster.

**Cause.** A cell was known only by its number, and only a starting node checked a ledger's cluster.

**Fix.** A ledger records its own id and retirement. Hosts and commands check both, and the cluster,
when they open it. See [cell identity](../cell-identity.md).

**Cost.** Two keys and one setting, and four reads for each batch of shards.

**Test.** `tests/cells/test_retiring.py`.
