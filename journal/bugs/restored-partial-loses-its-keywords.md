# A restored partial lost its keywords

**Who found it.** A tester of objects and values.

**How it showed.** `defaultdict(partial(Account, limit=self.limit))` made accounts with no limit from the second call on.

**Cause.** The constructor of `partial` copies its keywords, and the reader called it while their dict was still empty.

**Fix.** The partial is given the dict itself, so it does not matter when that is filled.

**Cost.** None.

**Test.** `tests/workflow/test_exact_snapshots.py::test_a_partial_keeps_keywords_that_something_else_holds`.
