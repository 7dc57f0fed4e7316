# Deleting freed nothing once the blob disks were full

**Who found it.** A tester of the blob store.

**How it showed.** A deleted session of 200 MB kept its room, and all sessions stayed paused.

**Cause.** Its blobs go only once the log is trimmed, and that needs room for the other sessions' chunks.

**Fix.** A compaction that finds the store full writes again, and may then take a quarter of the disk's reserve.

**Cost.** etcd may be left three quarters of its reserve. A disk that something else fills past that still needs an operator.

**Test.** `tests/host/test_garbage.py`, and the last test of `tests/blobs/test_store.py`.
