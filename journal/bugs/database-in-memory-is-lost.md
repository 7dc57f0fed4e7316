# An in-memory SQLite database was emptied by a restore

**Found by** a tester of stateful objects.

**How it showed.** Rows that confirmed calls had inserted through a global connection were gone after a restore, with no error.

**Cause.** A connection counted as a resource, and its state is in C, where no walk can see it.

**Fix.** SQLite is asked. A connection is a place (`databases.py`) whose variable is the serialized database, so the ordinary comparison and edits carry it. A restore copies it into the import's connection with `backup`, which keeps that connection's functions and row factory. A database that a call made is refused once it changes, since its functions and settings could not be made again.

An open transaction is refused, also on a file. Its rows could be serialized, but the state before it could not, so a `rollback` after a restore would answer wrongly. `iterdump` was rejected because it loses row ids. A secret of the node in the database is refused, since putting one of another length in its place would damage the pages.

**Cost.** Each comparison serializes the database, and each snapshot holds all of it, up to the limit of 16 MiB. A method that never commits is refused. All of it applies to rules 3 only.

**Test:** `tests/workflow/test_inside_resources.py`, and the random programs of `test_any_object.py`.
