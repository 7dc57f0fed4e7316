# One unfetched session blocked deletions in its shard

**Who found it.** A tester of the blob store.

**How it showed.** After a takeover in which one session's blob could not be fetched, no other session of that shard could be deleted.

**Cause.** The shard's task served deletions only once every session had been replayed.

**Fix.** While a session waits for its blobs, the task serves deletions once a second.

**Cost.** None. Compaction still waits, so blobs that the log names stay until then.

**Test.** `tests/host/test_history_in_blobs.py::test_a_session_that_cannot_be_fetched_prevents_no_others_deletion`.
