# A third cell's pool blocked every move

**Who found it.** A tester of the ledger and of cells.

**How it showed.** Shards never moved between two cells if a server of another pool had been added in a third.

**Cause.** The exporter required every pool that calls may wait for, which includes those added in any cell.

**Fix.** It requires the pools of its own cell's instances and added servers.

**Cost.** A pool whose nodes have all left the membership is no longer required.

**Test.** `test_a_pool_that_only_a_third_cell_has_holds_no_shard` in `tests/cells/test_held_moves.py`.
