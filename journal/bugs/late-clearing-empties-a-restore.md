# A restore said "Restored" with a third of its sessions gone

**Found by** a tester of the operator's tools.

**How it showed.** A proxy delayed the restore's first request, which clears the ledger. The restore timed out, repeated it at another member
and went on. The first copy then landed, and deleted the 9 to 11 of 30 sessions that had been written so far. The command exited 0.

**Cause.** The clearing and every batch were guarded by one mark. The comment said that the guard "makes a repeat that lands after the restore
harmless", which was true, and hid that a repeat can also land *during* it.

**Fix.** The clearing is in the transaction that sets the mark, so it is guarded by the state before it and can happen once. That also removed a write.
The batches may still land late, but each only puts a value that the backup has, and the last write changes their guard.

**The same mistake elsewhere.** The other writes that delete were read: `start_afresh` changes its own guard, and a drain's undoing is guarded by the
directory's version. The deletion of the backup's hold was unguarded, and is gone ([overlapping backups](overlapping-backups.md)).

**Test.** `tests/cluster/test_backup.py::test_any_write_of_a_restore_may_land_again_at_any_later_time` repeats every earlier transaction after each new one,
so it covers writes that are added later too. **Cost:** none.
