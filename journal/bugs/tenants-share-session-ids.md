# A tenant could detect, or take, another's session id

**Found by** a tester of the client. The manual stated it as a limit.

**How it showed.** Opening an id that another tenant held gave 409, and a free one gave 200. A tenant could also open an id that another was about to use.

**Cause.** A session was stored under its id alone.

**Fix.** A session's key is still its id if that is free. If another tenant holds it, the key is `ID~TENANT`, in the same shard. A tenant's requests look there first, and every reply names the plain id. Nothing stored moves, and a cluster with one tenant sees no change.

Tombstones now name the id *and* the tenant. I had missed that at first: a tenant could have read a generation, waited, and learnt from `Gone` that someone else had deleted that id.

**What a tester found in that.** Both sessions had the uid `ID~GENERATION`, so two tenants that used one generation shared their steps' results. Reading on, I found worse: a new owner finds a step's session from its key, so a takeover dropped the second tenant's running steps and ran them again. My test of takeovers had had no long step. The uid now begins with the key, and a tombstone also names the uid.

**What I dropped.** Putting the tenant in every key is the cleaner rule, but an operator's request with no tenant would need an index, and could be ambiguous, and a listing would have equal ids across a page's end. So operators see keys, and still get a conflict when they open a taken id. Otherwise their next request, if it named no tenant, would reach the other tenant's session.

**Cost.** Tombstones are of format 3. A tenant can still learn from a generation how many deletions its shard has seen.

**Tests.** `tests/host/test_tenants_ids.py`, and `test_only_operators_see_that_two_tenants_have_one_id` in `tests/api/test_access.py`. Two tests that required the conflict now require separate sessions.
