# A library's object in a `cached_property` could not be copied or pickled

**Found by** a tester of stateful objects.

**How it showed.** `copy.deepcopy(self.model)` raised "cannot pickle 'module' object".

**Cause.** Such a resource holds Stoker's watch on it, so that the two are freed together, and the watch refers to modules.

**Fix.** The watch copies and pickles as `None`.

**Test.** `test_a_resource_in_a_cached_property_can_be_copied_and_pickled` in `tests/workflow/test_inside_resources.py`.
