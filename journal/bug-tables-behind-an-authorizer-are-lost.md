# A restore undid a change of tables behind an authorizer

**Found by** a tester of clients.

**How it showed.** With an authorizer or a progress handler of the import's, `create table ... as select` and `drop table` were confirmed and then lost.

**Cause.** Such a database was judged by `total_changes`, which counts neither.

**Fix.** Its schema is compared too, in a backup, which no guard stops. A change is refused, like one of rows.

**Cost.** A copy of such a database after each call. That stops at 1,000 pages if the process has an SQLite file open that is large enough to be this one, and its schema is then not compared.

**Test:** the cases of `DB.rows` in `tests/workflow/test_inside_resources.py`.
