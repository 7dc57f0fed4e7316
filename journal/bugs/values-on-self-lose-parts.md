# Values on `self` lost parts, or never loaded again

**Who found it.** A tester of objects and values.

**How it showed.** An `os.stat` result lost its fractions, a `struct_time` its offset and an exception its cause. `self.plan is FREE` turned false. `platform.uname()` and an enum member from `_missing_` were saved and could not be used again. `OSError` and its like were refused, though exceptions are promised.

**Cause.** The writer took an unfamiliar type to be like its base, and nothing tried to make the value again.

**Fix.** Struct sequences and built-in exceptions are saved with the fields that Python lists for them. The writer makes one trial copy of each immutable class, and refuses it if that fails. A frozen global is saved by value, with its name and a digest, and is itself again while the global has those contents. Saving only the name was rejected, since a deploy would then change saved data.

**Cost.** Snapshots have three new kinds of node and the field `constant`. A `__cause__` or a `__context__` that is not data is dropped, like the traceback.

**Test.** `tests/workflow/test_exact_snapshots.py::test_a_value_keeps_the_parts_that_its_base_lacks`.
