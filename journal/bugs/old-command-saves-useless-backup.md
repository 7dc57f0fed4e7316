# After an upgrade, an earlier release's backup command saved a file that nothing could restore

**Found by** a tester of the operator's tools.

**How it showed.** A nightly job still had the earlier `stoker`. It printed "Saved", and replaced the good file. The new `stoker restore` ended in a traceback.

**Cause.** That command decodes only the cluster's shape, which had not changed, and copies every other value as it is stored, which is now with its checksum.

**Fix.** A backup's values are checked and stripped of their checksums when they have them. Rewriting the shape so that old commands stop was the other choice, but then such a job would make no backups at all.

**Test.** `test_a_backup_by_an_earlier_release_of_a_ledger_with_checksums_restores` in `tests/cluster/test_backup.py`.
