# A compaction costs a backup its incomplete copy

**Who found it.** A fixer who read the code.

**How it showed.** With a lost blob, a backup saved nothing if any of its tries met a compaction. Separately, a restore into more shards ended in a traceback on a damaged head.

**Cause.** Telling a lost blob from a deleted one takes two tries and saving the rest takes a third, but all shared one budget, and the last was never repeated. Heads were decoded outside the check for damage.

**Fix.** One loop makes every try, and counts only those that taught it nothing. The restore names the damaged shard, and the count of shards that works.

**Cost.** None.

**Test.** `test_the_rest_is_saved_whichever_try_is_compacted` and `test_a_damaged_head_is_named_by_a_restore_into_more_shards` in `tests/cluster/test_backup.py`.
