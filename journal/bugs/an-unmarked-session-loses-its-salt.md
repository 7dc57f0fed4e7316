# A revoked tenant's older session shared the last tenant's cache

**Found by** a tester of the model adapters.

**How it showed.** A session had been opened in format 2, or before its tenant became private. The tenant's table was deleted, which left one tenant, and the session's prompts went with no salt.

**Cause.** Salts began at two listed tenants, and the session's own tenant was not counted.

**Fix.** A tenant that is not listed counts as one more, so its prompts have a salt whenever any tenant is listed.

**Test.** `test_an_unmarked_session_of_a_revoked_tenant_stays_out_of_the_last_tenant_s_cache`.

**Cost.** In a cluster with one listed tenant, an unlisted one shares no prefixes with it, and reads no cache on llama.cpp.

**The rest, fixed later.** That salt was optional, so a server without salts could serve the session, and there was none if no tenant was listed. Each host now adds its private tenants to `cluster/private` in the ledger before it takes a shard, and reads those of earlier hosts. A tenant that is on that list and not in the file is private. Marking each session when it is next loaded would have missed one that slept through the whole time. Nothing is ever taken off the list, since a host with an older file could do that by mistake; a table with `private_cache = false` overrides it. A table that was deleted before any host of this release saw it cannot be known.

That costs one read at a host's start. Its test is `test_a_session_that_slept_while_its_tenant_was_private_stays_private`.
