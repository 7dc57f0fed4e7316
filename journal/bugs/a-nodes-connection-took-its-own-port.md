# A node's connection took its own port in the fault tests

**Who found it.** CI, in one of four full runs.

**How it showed.** `test_ledger_members_fail_one_at_a_time` ended with no report. That log was lost, but one of 40 later runs failed with the same first line: a node exited at its start with "address already in use".

**Cause.** Each node's namespace gave outgoing connections the ports from 10000 to 32000, to keep them off the listening ports. Listening ports had since moved into that very range. The first guess, a recent change to the ledger, was wrong.

**Fix.** The namespaces keep the kernel's own range.

**Cost.** None.

**Test.** The first test of `tests/faults/test_real_faults.py`.
