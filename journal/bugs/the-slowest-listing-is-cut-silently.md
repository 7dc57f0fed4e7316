# The slowest listing is cut silently

**Who found it.** A tester of tenants and clients.

**How it showed.** `stoker list --slowest --limit 0` printed 5,000 of 5,200 sessions, with no notice.

**Cause.** That order has one page, and the command gave notice only at the limit that it was given.

**Fix.** It says that these are the slowest 5,000, and how to list the rest.

**Cost.** None.

**Test.** `test_a_full_page_of_the_slowest_says_so` in `tests/cli/test_slowest.py`.
