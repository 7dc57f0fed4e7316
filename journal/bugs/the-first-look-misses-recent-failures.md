# The first look misses recent failures

**Who found it.** A tester of the page.

**How it showed.** After 400 good sessions and 30 failures in a row, the page and `stoker status` gave no warning.

**Cause.** The warning counted from the viewer's first sample.

**Fix.** It uses the hosts' own recent counts, as other warnings do.

**Cost.** None.

**Test.** `test_the_first_look_shows_the_failures_before_it` in `tests/observe/test_overview.py`.
