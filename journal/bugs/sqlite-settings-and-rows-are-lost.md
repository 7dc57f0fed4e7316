# A restore lost an SQLite connection's settings, and sometimes its rows

**Found by** a tester of stateful objects.

**How it showed.** `foreign_keys` and `row_factory` were as the import had left them. Rows were lost behind a lone cursor, behind an authorizer that denied `PRAGMA`, and after a deploy that renamed the global.

**Cause.** Only contents were read, a cursor did not lead to its connection, and every error of the reading was taken for a closed connection. The rows were saved under the old name.

**Fix.** Settings and attached files are variables of the connection, and are saved, or refused if a new process would make it afresh. A cursor leads to its connection. Behind such an authorizer, a database that is known to be in memory is read by a backup, and one that was never seen is refused if rows change. Rows with no place fail the restore if an untouched in-memory database has one of their tables, or has none.

**Wrong at first.** Only `SQLITE_AUTH` counted as a denial. A second tester lost rows behind an authorizer of functions, one that ignores `PRAGMA`, and a progress handler. Now any error does, but for a closed, locked or other thread's connection.

**Cost.** Nine more statements for each connection and call. A file that is behind such an authorizer from the import on is refused too, since nothing else tells it from memory.

**Test:** the cases of databases, and `test_a_deploy_that_renames_a_database_is_refused_until_it_keeps_the_old_name`, in `tests/workflow/test_inside_resources.py`.
