# A tool that limited the size of its files could not import

**Found by** a tester of deploys.

**How it showed.** After `setrlimit(RLIMIT_FSIZE)`, `import numpy` raised "File too large".

**Cause.** The worker added the library to the node's file of copies, which the limit covers, and the error escaped.

**Fix.** A worker that cannot add to that file imports from disk, and the next worker takes the copy.

**Test.** `test_a_tool_that_limits_the_size_of_its_files_can_import`.

**Cost.** None.
