# A deploy parked tenants that a command had added

**Who found it.** A tester of tenants.

**How it showed.** A sandbox whose app made a UUID at import started and was ready. It served one tenant, and parked the others' live sessions.

**Cause.** The sandbox counted only the tenants in the cluster's file.

**Fix.** It counts the node's whole table of tenants, and refuses to start. `stoker check` reads no ledger, so it still counts only the file's.

**Cost.** None.

**Test.** `tests/sandbox/test_tenants_apart.py::test_tenants_that_a_command_added_count_too`.
