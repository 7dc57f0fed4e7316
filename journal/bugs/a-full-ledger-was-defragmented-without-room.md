# A full ledger was defragmented without room for it

**Who found it.** A comparison of the ledger with etcd's changelog.

**How it showed.** It was not seen in a run. By the changelog, etcd before 3.5.17 panics if defragmenting fails.

**Cause.** Nothing checked that the disk could take the second file.

**Fix.** A member defragments only with room for 1.25 times its live data, and logs what it needs otherwise.

**Cost.** None.

**Test.** The last test of `tests/ledger/test_maintenance.py`.
