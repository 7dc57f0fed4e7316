# A failed call's programs ran on

**Who found it.** A tester of objects and values.

**How it showed.** A method raised, and its program acted 5 s after the client had heard of the failure.

**Cause.** The spoilt object was dropped only at its next call.

**Fix.** The object is ended before the failure is reported, as after a timeout.

**Cost.** A failure is reported a little later.

**Test.** `tests/sandbox/test_calls_apart.py::test_a_failure_is_reported_once_the_calls_work_has_ended`.
