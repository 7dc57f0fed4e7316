# Shared objects of one tenant passed on a token or a setting

**Found by** a tester of stateful objects.

**How it showed.** A client that was made on first use from a local copy of `self.token`, or from a `ContextVar`, served the next object too. `umask` and `csv.field_size_limit` passed on as well.

**Cause.** A block counted as one caller's only if it named `self`, or read a local in a function with arguments. Only three settings were watched.

**Fix.** `self` counts as an argument, and so does a `ContextVar` or the step. All settings that can hold data are watched.

**Cost.** A method whose block reads any earlier local now gives its class workers of its own.

**Test:** `test_an_object_does_not_get_its_neighbours_token` and `test_nor_its_setting` in `tests/workflow/test_shared_objects.py`.
