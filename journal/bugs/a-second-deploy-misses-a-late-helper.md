# A second deploy misses an attribute from a module that `__init__` imports

This bug is open. Its fix was undone.

**Found by** a tester of shared objects. It also happens without `shared=True`.

**How it shows.** After two deploys, a live object lacks an attribute that the second has added in such a module.

**Cause.** A restore compares the code that constructed the object before that module is imported. The first deploy records the digest of missing code, and the second then looks like no change.

**Tried.** Code whose module was not in `sys.modules` had no digest, and counted as changed by every deploy (b2dbad6). That assumed that such a module is one which is not imported yet. Testers showed that a named tuple's `__new__`, a plugin that is loaded by its path, and code from `runpy` are never in `sys.modules`. Every deploy then gave their objects attributes that `__init__` sets on a condition, or had their calls refused. Recording only functions whose module exists (140fd7d) mended the named tuple, but an object then silently missed what a deploy added in a plugin's hook. Both parts are undone.

**Tests:** `test_a_second_deploy_reaches_a_helper_that_init_imports` in `tests/known/test_objects.py` shows the bug. The tests of a named tuple and of a plugin in `tests/workflow/test_deploying_objects.py` guard against both attempts.
