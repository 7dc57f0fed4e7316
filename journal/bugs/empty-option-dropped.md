# An empty tenant, id or URL was taken for none

**Found by** a tester of the client.

**How it showed.** With a shell variable unset, an operator's `Client(tenant="")` deleted any tenant's sessions, `start --id ""` started a new session each time, and `close --url ""` acted on the cluster at the default port.

**Cause.** Tests of truth where `is None` was meant, and a query builder that left out every false value.

**Fix.** Only `None` means none. The same mistake was in `list(state="")`, and in an empty `STOKER_URL` or `STOKER_CONFIG`, which Click reads as unset. All are refused.

**Cost.** A shell that exports an empty `STOKER_URL` must unset it. **Tests:** `tests/cli/test_naming.py`.
