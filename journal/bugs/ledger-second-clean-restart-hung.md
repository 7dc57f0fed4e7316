# With one member away, two quick restarts of another stopped the ledger

**Found by** a tester of the ledger.

**How it showed.** The member was stopped with SIGTERM again just after its etcd started. It then waited for the absent member.

**Cause.** A start spends the witnesses' tokens, and a stop left new ones only once the first check of the data had ended.

**Fix.** A run that began on its witnesses' word has a whole log from its first moment, so its stop leaves tokens too.

**Cost.** None. **Test:** `test_a_restart_on_a_proof_leaves_a_proof_before_its_first_check` in `tests/ledger/test_strays.py`.
