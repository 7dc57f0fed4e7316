# No host started with 9,000 tenants in its file

**Who found it.** A tester who followed up suspected limits.

**How it showed.** With 7,000 tenants, adding one left a restarted host waiting for ever. With 9,000, or with 28,000 that had `private_cache`, the host exited.

**Cause.** Each list was one value in the ledger, written with its old self as the guard.

**Fix.** A value over 200 KB is written in parts, and its key is then switched to them. Restores and new cells copy it in the same way. A stated limit would have been simpler, but the manual sends large lists to the file. A key for each tenant would have lost the replacement of the whole list at once.

**Cost.** Release 0.5.0 cannot read a list that is in parts, and asks for an upgrade.

**Test.** `tests/cluster/test_many_tenants.py`.
