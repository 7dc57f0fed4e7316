# A restored frozenset merged its records, or never loaded

**Who found it.** A tester of objects and values.

**How it showed.** `self` held frozen records with a frozenset field, and a frozenset of those records. In the next call two records had become one. If the field had no default, every later call failed.

**Cause.** The reader built frozensets in the reverse of the order in which the writer had met them. So it could hash a record before that record's own frozenset existed.

**Fix.** A set or dict is now filled after all that its keys lead to. That order alone is not enough where a key leads back to its own set, since only the class knows which parts it hashes. So the reader checks that each key still has the hash that it went in with, and otherwise reads again with that container put later. A first version asked whether the container finds the key, but a dict can find a key by identity in a wrong place, as the random test showed. Reading every snapshot back before it commits was rejected, since each call would pay for a second load. A rehearsal does read every snapshot back.

**Cost.** Each key that is not a scalar is walked and hashed once more at each load. This was not measured.

**Test.** `tests/workflow/test_exact_snapshots.py::test_nested_hashed_and_shared_values_load_equal`.
