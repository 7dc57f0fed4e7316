# An exception's cause vanished in silence

**Who found it.** A reviewer of the changed tests.

**How it showed.** A method kept `ValueError(...)`, raised from an error of `requests`, on `self`. In the next call its `__cause__` was `None`, and nothing said why.

**Cause.** A cause that was not data was left out of the snapshot. This was listed as a regression, but a run of 0.5.0 showed that it drops every cause, data or not.

**Fix.** Such a cause is saved as a `StokerError` with its class and message as text, and a note that this is all that was saved. It keeps its place in the chain, so the causes below it are saved too. A refusal was rejected, because wrapping a client's error in one's own is ordinary, and works in 0.5.0.

**Cost.** `isinstance` does not take that error for the original. Snapshots gain its text.

**Test.** `test_text_stands_for_a_cause_that_is_not_data` in `tests/workflow/test_exact_snapshots.py`. It replaces the test that expected `None`.
