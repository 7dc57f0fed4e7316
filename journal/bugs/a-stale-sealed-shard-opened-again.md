# A stale sealed shard opened again in a new cell

**Who found it.** A tester of the fixes to cells.

**How it showed.** A ledger was forced back to the middle of a move to a cell that had since been retired. When that cell's number was used again, 23 of 52 sessions answered from old copies, and their confirmed messages were later deleted.

**Cause.** [The fix for a shard in two cells](a-shard-is-in-two-cells.md) dropped only open copies. Sealed ones waited for their target, and took the new cell for it.

**Fix.** A sealed copy is dropped too, once another cell has the shard with more moves. The end of a move would delete it in that case anyway.

The same tester showed that a lone cell never noted that it had been checked after a forced start. If it later gained a cell, a host could not start while that one was down. It now notes that at once.

**Cost.** A host of a lone cell reads two more keys at its start.

**Test.** `test_so_is_a_copy_that_was_sealed_for_a_cell_of_the_past` and `test_a_forced_start_is_no_debt_to_cells_that_are_added_later`.
