# A revoked tenant's older session shared the last tenant's cache

**Found by** a tester of the model adapters.

**How it showed.** A session had been opened in format 2, or before its tenant became private. The tenant's table was deleted, which left one tenant, and the session's prompts went with no salt.

**Cause.** Salts began at two listed tenants, and the session's own tenant was not counted.

**Fix.** A tenant that is not listed counts as one more, so its prompts have a salt whenever any tenant is listed.

**Test.** `test_an_unmarked_session_of_a_revoked_tenant_stays_out_of_the_last_tenant_s_cache`.

**Cost.** In a cluster with one listed tenant, an unlisted one shares no prefixes with it, and reads no cache on llama.cpp.

**What is left.** That salt is optional, so a server without salts may serve the session, and there is none if no tenant is listed. A whole fix must store a mark when a running session first becomes private, which was not tried. `tests/known/test_tenants.py` shows it.
