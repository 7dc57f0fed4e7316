# An upgrade dropped attributes whose names began with a colon or a tilde

**Found by** a tester of upgrades. The fixer found the other two forms in the same code.

**How it showed.** An attribute such as `:a.b` or `~draft` was gone after an upgrade from 0.3.0. So was one named like a URL, if the object also had an annotated value or two names for one list.

**Cause.** The reader took the first for a variable of the class's module, and any name with a tilde for a note of its own. It took a snapshot with mends for format 2, although format 1 has those too.

**Fix.** Only the known notes are set aside, and only the keys that format 1 never wrote mark a snapshot as format 2.

**Cost.** If format 2 saved a global for a session of 0.3.0, with none of those keys, and a deploy removes its place, the value becomes an attribute.

**Test:** `test_an_upgrade_keeps_an_attribute_of_any_name` in `tests/workflow/test_deploying_objects.py`.
