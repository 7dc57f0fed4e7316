# A change of leader opens a spent budget

**Who found it.** A tester of tenants and clients.

**How it showed.** Just after an election, a tenant that was over its budget opened 100 sessions.

**Cause.** A failed read of its usage counted as fresh for 2 s.

**Fix.** While the host has its ledger, a failed read serves only the requests that waited for it.

**Cost.** During an election each such request can wait a second.

**Test.** `test_a_failed_read_of_usage_does_not_open_a_spent_budget` in `tests/host/test_true_answers.py`.
