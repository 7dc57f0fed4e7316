# Garbage in the blob store paused every session

**Who found it.** A tester of the blob store.

**How it showed.** Deleted blobs came back after a rolling restart, or from a member with an old disk, and an empty cluster refused all sessions for minutes.

**Cause.** Only a sweep removes them, and a quiet shard skips its sweeps for hours.

**Fix.** While someone is held back and over a twentieth of the quota is charged to nobody, shards sweep every 30 s. Durable deletions would not do, since an old disk outlasts any record of them.

**Cost.** A listing for each shard every 30 s in that state.

**Test.** `tests/host/test_garbage.py`.
