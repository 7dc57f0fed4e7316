# An operator misses its session of a shared id

**Who found it.** A tester of tenants and clients.

**How it showed.** After a tenant became an operator, its handle said that the session was deleted, and `delete()` deleted nothing. An operator could also open an id that another tenant held.

**Cause.** A request that named no tenant looked only under the bare id.

**Fix.** It also looks under the caller's own key, and goes by the generation. An operator's opening checks every tenant's key.

**Cost.** An operator's opening makes one look-up in memory for each tenant.

**Test.** `test_an_operator_finds_its_session_of_an_id_that_another_tenant_had_first` in `tests/host/test_true_answers.py`.
