# Two revocations leave no operator

**Who found it.** A tester of tenants and clients.

**How it showed.** Two operators were revoked at once, at two hosts. Both requests got 200.

**Cause.** The check read all tenants, and the write was guarded only by the entries that it changed.

**Fix.** The write is guarded by the stamp of all settings, taken before the check. If that fails, the token and the change are checked again.

**Cost.** A change is repeated when any setting changes at the same moment.

**Test.** `test_two_revocations_at_once_leave_an_operator` in `tests/host/test_authority.py`.
