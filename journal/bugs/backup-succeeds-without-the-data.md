# A backup succeeded without the data

**Who found it.** A tester of the operator's tools.

**How it showed.** Release 0.4.0's command saved an upgraded ledger with no blobs, and the restore
accepted it. A file that lacked an emptied cell lost its usage. After `dev` and then `up` in one
folder, a backup of the empty ledger replaced a good one.

**Cause.** The only value that the old command decodes still had format 1. Nothing compared named
blobs with saved ones, or known cells with the file's, or looked for a second ledger.

**Fix.** The shape has the newest format once a host has started. A restore requires every named
blob, unless the file's name ends in `.incomplete`. A backup requires every live cell. In a folder
with two ledgers it says which it saved, and never replaces the other's backup.

**Cost.** A restore reads the records once more.

**Test.** `tests/cells/test_whole_backups.py`.
