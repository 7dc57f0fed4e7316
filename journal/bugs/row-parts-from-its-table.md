# A row of a table that is loaded on first use became a copy

**Found by** a tester of stateful objects.

**How it showed.** After `self.row = table()["7"]` and a restore, stock that was taken through the row was not taken in the table.

**Cause.** A table was saved if the object held it, but only the table itself was looked for.

**Fix.** The ids of its changeable parts are noted once, when it is loaded. If the object or a saved global holds one, the table is saved.

**Cost.** Each snapshot then has the whole table, and one above 16 MiB is refused. This applies to rules 3 only.

**Test:** "a row of a table" and "a row in a global" in `tests/workflow/test_inside_resources.py`, and the random programs of `test_any_object.py`.
