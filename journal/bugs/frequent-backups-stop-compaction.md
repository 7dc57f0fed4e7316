# Backups less than 30 s apart stopped all compaction

**Found by** a tester of the operator's tools.

**How it showed.** With 1 MB of live data and a backup every 20 s, the ledger reached 81% of its quota in 70 s, and refused every new session until the backups stopped.

**Cause.** All backups shared one key that put compaction off for 30 s. An earlier fix had stopped them from deleting it, since one backup's end had cost another its moment.

**Fix.** Each snapshot has a hold of its own, which names its revision, and deletes it at the end. The leader compacts up to the oldest revision that is held, and deletes a hold that has not been rewritten for 30 s. An earlier release's hold names no revision, so it keeps them all.

**Cost.** A supervisor of an earlier release does not see the new holds. A long backup in the middle of an upgrade may have to start again.

**Test.** The first two tests of `tests/cluster/test_backup_holds.py`. They replace one that required the shared key to outlive a backup.
