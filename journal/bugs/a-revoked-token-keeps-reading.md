# A revoked token keeps reading

**Who found it.** A tester of tenants and clients.

**How it showed.** A stream went on getting events 35 s after its token was revoked, renewed or demoted. A message whose body arrived 20 s after the revocation was committed.

**Cause.** The token was checked once, when the request's headers arrived.

**Fix.** The credential travels to the session's owner, which confirms it before a change and after a read, and checks it again just before it proposes a record. Long polls are shared only between requests with the same token. See [the design](../tokens-at-use.md).

**Cost.** One shared read of the ledger for each request that has a token.

**Test.** `test_a_poll_that_outlasts_its_token_gets_no_event` in `tests/host/test_authority.py`.
