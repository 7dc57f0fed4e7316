# A private tenant's prompts went unsalted from a host whose file lacked the tenant

**Found by** a tester of the core.

**How it showed.** A `private_cache` tenant's table was deleted to revoke its token, and its live sessions then sent their prompts to a shared engine. So did a new tenant's, on a host that had not been restarted yet.

**Cause.** Privacy was read from the owning host's file alone, and an unknown tenant got the loosest treatment.

**Fix.** The host that takes the request knows the tenant, since it accepted the token. It marks the request, and the session's first record keeps the mark. A host goes by its file if that has the tenant, and by the record if not.

**Test.** `test_a_session_stays_private_once_its_tenant_is_revoked`.

**Cost.** One more field in `Open` and in the stored `Opened`, in format 3.

**The simpler rule** was to take every unlisted tenant for private. But an operator's token may name any tenant, and sessions from before the first token belong to `default`. All their calls would have failed on an engine without salts.

**Limit.** A session that was opened before its tenant became private has no mark. `an-unmarked-session-loses-its-salt.md` covers those.
