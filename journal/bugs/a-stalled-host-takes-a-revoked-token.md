# A stalled host takes a revoked token

**Who found it.** A tester of tenants and clients.

**How it showed.** A host that was paused for 1.3 s committed messages that were sent after the revocation had returned.

**Cause.** The revocation waited a second for other hosts, and each host trusted its own copy of the tenants.

**Fix.** The owner reads the ledger before it serves a token. Waiting longer for every host would not do, since a host can stall for any time. See [the design](../tokens-at-use.md).

**Cost.** One shared read of the ledger for each request that has a token.

**Test.** `test_a_host_that_missed_a_revocation_asks_the_ledger` in `tests/host/test_authority.py`.
