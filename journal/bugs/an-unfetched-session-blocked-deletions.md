# One unfetched session blocked deletions in its shard

**Who found it.** A tester of the blob store.

**How it showed.** After a takeover in which one session's blob could not be fetched, no other session of that shard could be deleted.

**Cause.** The shard's task served deletions only once every session had been replayed.

**Fix.** The task now begins once every session has been replayed or cannot be fetched. A compaction first copies the waiting sessions' records aside, as for one that cannot be read. The first fix served only deletions, so the log still grew.

**Cost.** The shard is not swept for garbage until every session has been fetched.

**Test.** `tests/host/test_history_in_blobs.py::test_a_session_that_cannot_be_fetched_prevents_no_others_deletion`, and the test after it.
