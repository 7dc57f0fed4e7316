# An attribute that a deploy added with `setattr` failed the session

**Who found it.** A tester of the fixes to deploys.

**How it showed.** An older object raised `AttributeError`, where 0.5.0 had parked.

**Cause.** Only names that the code spells counted as added.

**Fix.** Any name counts if the constructor sets attributes by computed names.

**Cost.** In such a class, a wrong name that came as data parks too, as in 0.5.0.

**Test.** `tests/workflow/test_exact_snapshots.py::test_an_attribute_that_a_new_constructor_adds_by_setattr_parks`.
