# A cached hash hid a dict's keys after a restart

**Who found it.** A tester of objects and values.

**How it showed.** With attrs' `cache_hash=True` and a field of None, a balance started again from 0 on another sandbox.

**Cause.** The cached hash was saved like any attribute. The hash of a class, and of None before Python 3.12, is an address, which differs between processes.

**Fix.** A value is refused if it stores its own hash and holds something that is hashed by address. Clearing the cache would need a case for each library, and refusing every cached hash would refuse programs that work.

**Cost.** Such values are now refused. The attribute is found only if its name contains `hash`.

**Test.** `tests/workflow/test_exact_snapshots.py::test_what_would_not_load_equal_is_refused`.
