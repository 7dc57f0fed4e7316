# A second deploy missed an attribute from a module that `__init__` imports

**Found by** a tester of shared objects. It also happened without `shared=True`.

**How it showed.** After two deploys, a live object lacked an attribute that the second had added in such a module.

**Cause.** A restore compares the code that constructed the object before that module is imported. The first deploy recorded the digest of missing code, and the second then looked like no change.

**Fix.** Code that has not been imported has no digest, and after a deploy it counts as changed.

**Cost.** Such an object's `__init__` runs in a trial after every deploy. A deploy of that module alone is still missed (`open-objects.md`).

**Test:** `test_a_second_deploy_reaches_a_helper_that_init_imports` in `tests/workflow/test_deploying_objects.py`.
