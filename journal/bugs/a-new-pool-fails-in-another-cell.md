# A new pool fails in another cell

**Who found it.** A tester of cells.

**How it showed.** That cell's sessions ended with `NoSuchPool`.

**Cause.** Only a cell's own pools were expected, and two cells could not add one server.

**Fix.** Calls wait with a warning, and each cell may add the server.

**Cost.** A gateway request that goes to that cell waits too.

**Test.** `test_calls_wait_for_a_pool_that_only_another_cell_has`.
