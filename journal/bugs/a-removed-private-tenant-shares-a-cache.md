# A removed private tenant shares a cache

**Who found it.** A tester who followed up suspected bugs.

**How it showed.** A tenant got `private_cache` by command after it had opened a session. Once it was removed, that session's prompts went to a shared cache.

**Cause.** Only the file's private tenants were remembered.

**Fix.** Removing a private tenant writes a mark in the same transaction, which reaches every cell with the settings.

**Cost.** One small setting for each such tenant.

**Test.** `test_a_tenant_made_private_by_command_stays_so_once_removed` in `tests/host/test_authority.py`.
