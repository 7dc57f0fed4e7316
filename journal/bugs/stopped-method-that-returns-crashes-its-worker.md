# A stopped method that returned crashed its worker

**Who found it.** A tester of objects and values.

**How it showed.** A plain method caught `CancelledError` and returned. Its work was undone, and the object's older server was killed.

**Cause.** The stop cancelled the future of the `snapshot` that was about to run, and the worker then set that future's result.

**Fix.** A plain function whose future is cancelled is not run.

**Cost.** None.

**Test.** `tests/sandbox/test_calls_apart.py::test_a_stopped_call_ends_its_own_programs_even_if_it_returns`.
