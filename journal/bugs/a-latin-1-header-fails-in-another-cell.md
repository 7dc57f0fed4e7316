# A session header with a Latin-1 letter failed in another cell

**Found by** a tester of cells.

**How it showed.** The request got a 500 if it fell to another cell, and a 200 otherwise.

**Cause.** Bytes that are not UTF-8 arrive as surrogates, which no message between hosts can hold.

**Fix.** They are escaped before the call is passed on. These ids only choose a cache, so this costs nothing.

**Test.** `test_a_session_header_that_is_not_utf_8_reaches_any_cell`.
