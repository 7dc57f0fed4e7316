# An operator takes every request slot

**Who found it.** A tester of tenants and clients.

**How it showed.** One operator's streams filled a host, and other tenants got 503.

**Cause.** Operators were exempt from a tenant's share, for the sake of clusters with no tokens.

**Fix.** Only such a cluster is exempt.

**Cost.** An operator gets 60% of a host's files, and not 80%.

**Test.** `test_an_operator_has_only_a_tenants_share_of_requests` in `tests/api/test_exactness.py`.
