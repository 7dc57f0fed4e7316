# A restore undid a change of tables behind an authorizer

**Found by** a tester of clients.

**How it showed.** With an authorizer or a progress handler of the import's, `create table ... as select` and `drop table` were confirmed and then lost.

**Cause.** Such a database was judged by `total_changes`, which counts neither.

**Fix.** Its schema is compared too, in a backup, which no guard stops. A change is refused, like one of rows.

**Wrong at first.** A file's schema was compared too, and a tester's `select` was refused once another process had added an index.

**Cost.** A copy of such a database after each call. It is known to be in memory only if the process had no SQLite file open, so beside one the loss remains (`tests/known/test_objects.py`).

**Test:** the cases of `DB.rows` in `tests/workflow/test_inside_resources.py`.
