# A restore deleted results that were to be kept for a year

**Found by** a tester of the operator's tools.

**How it showed.** `--restore` into a new folder took the backup's count of uptime, and the default `retention_s` of a day. Within a minute every older result was gone.

**Cause.** The ledger recorded the tenants that its data was served with, but not the two settings that destroy data. So the fault was wider than restores: a
folder that lost its `cluster.toml`, or one host started with an older file, did the same.

**Fix.** The record has `retention_s` and `idle_expiry_s`. A host, or a restore, refuses a file that would shorten one by *leaving it out*. A file that states a
shorter value is obeyed. `--restore` lends the backup's values to a new folder, and to no folder that has a ledger: it used to write the backup's tenants into the file of
a folder in use, and only then refuse.

A file that states exactly the default must count as stating it, or the refusal's advice could not be followed. `ClusterConfig.states` tells the two apart by
identity, as msgspec does when it leaves defaults out. Making both fields optional was the other way, and would have touched every reader of them.

Backups of formats 1 and 2 have no record. Refusing them all would break restores that are fine, so their rows are the evidence: a result that is an hour past the
default shows that the setting was longer. A young cluster's backup shows nothing. The restore then says which value it will use, and no result goes sooner than a day after it was made.

**Cost.** To go back to the default, the file must say so once. An old backup is read once more, and its rows and logs are held in memory meanwhile.

**Tests.** `test_sessions_never_expire_sooner_unless_the_file_says_so` in `tests/cluster/test_folders.py`, and `tests/cluster/test_old_backups.py`.
