# An upgrade from 0.3.0 dropped attributes that were named like URLs

**Found by** a tester of upgrades.

**How it showed.** What `setattr(self, url, value)` had stored was gone, with no error.

**Cause.** The reader took any key with a colon and then a dot for a module's variable, although format 1 has none.

**Fix.** In an unmarked snapshot of a session of rules 1, such a key is an attribute unless it matches a variable.

**Cost.** If format 2 saved such a session's global, and a deploy removed its module, the value becomes an attribute.

**Test:** `test_an_upgrade_keeps_attributes_that_are_named_like_variables` in `tests/workflow/test_deploying_objects.py`.
