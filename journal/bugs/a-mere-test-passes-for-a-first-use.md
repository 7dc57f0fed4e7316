# A mere test of a global passed for a first-use block

**Found by** a fixer who ran the tests on Python 3.13.

**How it showed.** A file that one call opened was neither refused nor opened again, if a function ended with `if LOG: return LOG.name`.

**Cause.** What follows such a return was taken for a block that opens it, even if that was only the function's end.

**Fix.** It must name something.

**Cost.** None.

**Test:** "LOG (that is only tested)" in `tests/workflow/test_inside_resources.py`.
