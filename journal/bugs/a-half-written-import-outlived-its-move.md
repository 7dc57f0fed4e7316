# A half-written import outlived its move

**Who found it.** A tester of the fixes to cells, by reading.

**How it showed.** A ledger that went back to the middle of an import still had some of that shard's keys. If the shard came again later, they joined the new ones, so old batches of its log and deleted sessions came back.

**Cause.** An import took any `importing` head for its own, and only added keys.

**Fix.** An import first deletes the target's keys that the sealed source lacks. Clearing the whole range would be wrong: two hosts may finish the same import, and one would delete what the other had just written.

**Cost.** One more read, usually empty, for each round of a move.

**Test.** `test_an_import_keeps_nothing_of_one_that_an_old_disk_had_half_written`.
