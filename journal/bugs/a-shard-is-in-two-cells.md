# A forced ledger leaves a shard in two cells

**Who found it.** The list of known limits.

**How it showed.** After a cell's ledger was started from a disk that was older than a move, both cells had the shard open, and each served its own version of the sessions.

**Cause.** Nothing compared heads once a move was over.

**Fix.** A head counts its shard's moves. Before a host serves, it reads the other cells' heads and deletes any copy that has fewer moves than an open one there. If those cells were away, it does so once they pass on the plan and it tries to send the shard again.

My first version gave the reading and the deleting 2 s together, and a tester showed a host serving 600 of 2,048 old copies. Only the reading has a limit now. After a start alone, which leaves a mark in the ledger, it has none either, since an old copy would confirm messages that are later deleted with it. I also left out the cells that the ledger took for retired, and the tester added one of those again.

Epochs would not do, since each takeover in the stale cell raises its own, and the true copy could then be the one deleted. A copy is never deleted for a head that is `gone`, since it may be the last.

A ledger that is forced back to before a shard arrived has lost the only copy, as it loses any later write. No fix can bring that back.

**Cost.** With several cells, a host reads every cell's heads as it starts, and waits up to 5 s for a cell that is down. After a start alone, it waits until that cell is back or is taken out of its file. Moves that 0.5.0 made were not counted, so they are not covered.

**Test.** `tests/cells/test_old_heads.py`. On real processes, the two cells gave different counts of events before the fix, and the same after it.
