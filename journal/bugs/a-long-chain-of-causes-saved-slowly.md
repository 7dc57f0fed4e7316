# A long chain of causes took over 30 s to save

**Who found it.** A tester of [the fix that keeps a cause as text](an-exceptions-cause-vanished.md).

**How it showed.** A method kept an exception with 1,500 causes that were not data. Saving it took over 30 s, and 300 took 1.6 s.

**Cause.** `traceback.format_exception_only` prints one exception, but first describes the whole chain below it. So the work grew with the square of the length.

**Fix.** The description is made for the one cause, by the argument that `traceback` itself uses for that. The text is the same.

**Cost.** That argument, `_seen`, is private. The test fails if Python changes it.

**Test.** `test_the_text_of_a_cause_is_made_without_reading_those_below_it` in `tests/workflow/test_exact_snapshots.py`.
