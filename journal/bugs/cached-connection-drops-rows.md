# A cached connection dropped a call's rows

**Who found it.** A tester of objects and values.

**How it showed.** A `cached_property` left its SQLite transaction open. A method's INSERT then succeeded, and its row was gone in the next call.

**Cause.** For a file, the check compared only whether a transaction was open.

**Fix.** While a transaction is open, the count of changes and the schema's version are compared too. From rules 5, so are the pragmas and collations that change what a statement does.

**Cost.** Ten more pragmas are read twice in each call that makes such a connection.

**Test.** `tests/workflow/test_exact_snapshots.py::test_a_change_that_ends_with_a_cached_connection_is_refused`.
