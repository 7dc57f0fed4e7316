# An empty cell that has lost its disks cannot be retired

**Who found it.** A tester of cells.

**How it showed.** `stoker cell retire` said that the cell was not part of the cluster, and `stoker cell add` that it had lost sessions.

**Cause.** A retirement began by marking the cell's own ledger.

**Fix.** If the ledger is empty, the other cells hold every shard and the plan gives this one none, the command marks it as retired in the others. A ledger that is only silent is still waited for, since it has usage to hand over.

**Cost.** The usage that the cell had counted went with its disks, and the command says so.

**Test.** `test_a_cell_that_has_lost_its_disks_can_be_retired_unless_it_was_given_shards` in `tests/cells/test_retiring.py`.
