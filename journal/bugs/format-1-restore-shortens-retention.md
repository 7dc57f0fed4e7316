# A backup of format 1 was restored with a shorter retention

**Found by** a tester of the ledger.

**How it showed.** A 0.3.0 cluster kept results for a year, and had one that was 30 days old. Its backup was restored with the default of a day, and only a note said so. The result would have gone a day later, though nobody waited to see that.

**Cause.** The restore judged a session's age by its shard's uptime, which format 1 does not store. The test made its "old" backup with the present code.

**Fix.** Where there is no uptime, the age runs from the session's last change to the backup's date. Format 1 expired sessions by dates too.

**Cost.** If the hosts were down for over an hour before such a backup, the restore may ask for a setting that was the default all along.

**Test:** `test_format_1_shows_its_limits_by_dates` in `tests/cluster/test_old_backups.py`.
