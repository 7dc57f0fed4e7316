# Tenants met in a temporary folder that the app's import had made

**Found by** a tester of stateful objects.

**How it showed.** With `FOLDER = tempfile.mkdtemp()` at the top of the app, one tenant's tool listed another's files. A name from `uuid4()` did the same.

**Cause.** Workers are forks of one import, and only threads, processes and open files made each run its own.

**Fix.** `sandbox/worker/draws.py`. In a cluster with several tenants, a temporary folder or file or a draw from the system's randomness is such a hazard too,
if the app's own code asks for it. Libraries draw for themselves as they are imported, and counting that would make every worker import them.

**Tests.** `test_tenants_do_not_share_what_the_import_draws`, `test_what_a_library_draws_for_itself_is_no_hazard`.

**Cost.** Such an app's workers each run the rest of the import, and each leaves its folder behind. Two calls no longer find each other's files there, as they already did not on two
nodes. With one tenant there is nobody to keep apart, so nothing changes.

**Options that lost.** A forker for each tenant would keep one value for each, but spare workers have no tenant until their first call.

This fix has since been replaced: see `tenants-share-what-the-import-draws.md`.
