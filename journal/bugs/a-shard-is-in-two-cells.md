# A forced ledger leaves a shard in two cells

**Who found it.** The list of known limits.

**How it showed.** After a cell's ledger was started from a disk that was older than a move, both cells had the shard open, and each served its own version of the sessions.

**Cause.** Nothing compared heads once a move was over.

**Fix.** A head counts its shard's moves. Before a host serves, it reads the other cells' heads and deletes any copy that has fewer moves than an open one there. If those cells were away, it does so once they pass on the plan and it tries to send the shard again.

Epochs would not do, since each takeover in the stale cell raises its own, and the true copy could then be the one deleted. A copy is never deleted for a head that is `gone`, since it may be the last.

A ledger that is forced back to before a shard arrived has lost the only copy, as it loses any later write. No fix can bring that back.

**Cost.** With several cells, a host reads every cell's heads as it starts, and waits up to 2 s for a cell that is down. Moves that 0.5.0 made were not counted, so they are not covered.

**Test.** `test_a_ledger_that_is_forced_back_gives_up_a_shard_that_had_left` in `tests/cells/test_old_heads.py`.
