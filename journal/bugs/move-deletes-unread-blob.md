# A move deleted a blob that it could not read

**Who found it.** A tester of cells.

**How it showed.** While the blobs' files could not be opened, `cell add` succeeded, and 5 of 8
sessions were then unreadable for good.

**Cause.** The transfer took an unreadable blob for a lost one and went on. The old cell then
deleted all of the shard's blobs.

**Fix.** A shard with such a blob stays, or if it is already sealed, waits. The command names the
blob.

**Cost.** A blob that is really lost keeps its shard in its cell, as other damage does.

**Test.** `tests/cells/test_held_moves.py`.
