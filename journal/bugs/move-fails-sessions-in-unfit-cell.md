# A move failed or paused sessions in an unfit cell

**Who found it.** A tester of cells.

**How it showed.** While a pool's only server was drained for 6 s, shards moved to a cell without
that pool, and 8 of 12 sessions failed. Directories overfilled the other cell's blob store, and a
cell with wrong clocks ended sleeps early.

**Cause.** The check read only the pools that were up, left directories out of a shard's size, and
compared no clocks.

**Fix.** It requires every pool that the host knows, counts directories, and compares the two cells'
times.

**Cost.** A pool whose servers are gone for good holds up moves until its node is forgotten.

**Test.** `tests/cells/test_held_moves.py`.

The first bound on the clocks was 3 s. It stranded a shard in a seeded fault run, whose machines are
up to 3 s fast or slow. The bound is 10 s, so a move can still shift a timer by that much.
