# Two backups spoilt each other, and a full ledger could not be backed up

**Found by** a tester of the operator's tools. The docs said to take one at a time, and nothing enforced it.

**How it showed.**

1. A slow backup was overtaken by another to the same name. The second said "Saved", the first went on writing into that file, and neither it nor the earlier good backup could be restored.
2. With two names, the first to finish let etcd compact the revision that the other was reading.
3. A ledger that took no writes refused the backup's hold, just when a backup is most wanted.

**Causes.** `durable_file` gave every writer the same draft and truncated it. All backups shared one hold, and each deleted it at its end. The hold had to be written before anything was read.

**Fix.**

- The draft is locked before it is truncated, and the lock is checked to be on the file that still has the draft's name. A second writer is refused.
- No backup deletes the hold. The supervisors already ignore one that has not been rewritten for 30 s.
- A full ledger is read without a hold, since it makes almost no revisions. A backup whose revision is compacted all the same starts again, up to three times.

**What was weighed and dropped.** A unique name for each draft lets both finish, but then the slower and *older* backup replaces the newer, and a killed one
leaves its draft for ever. A hold for each backup needs the supervisors to read a range and to clear stale keys, and they are upgraded after the command is.

**Cost.** Compaction waits up to 30 s after a backup ends.

**Tests.** `test_a_second_backup_to_one_name_is_refused_and_harms_nothing` in `tests/cluster/test_backup.py`, and `tests/cluster/test_backup_holds.py`.
