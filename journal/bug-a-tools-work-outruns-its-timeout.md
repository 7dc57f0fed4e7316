# A tool's own work ran past its timeout

**Found by** a tester of values. It was a regression of `bug-checking-a-result-times-its-tool-out.md`.

**How it showed.** With `timeout=1`, a tool succeeded after 10 s if its result had a slow generator in an `Iterable` field, or if it left a
task that blocked.

**Cause.** Both ran after the body had returned, under the longer limit for checking a result.

**Fix.** Such fields are read before the timeout ends. The timeout starts anew before the worker runs what the call has left.

**Test.** `test_a_tools_own_work_after_its_return_times_out` in `tests/sandbox/test_checking_results.py`.

**Cost.** A result whose type has an `Iterable` field is written once more, within the timeout. It was not measured. A call and its leftover
tasks may together take twice the timeout. A result's serializers, computed fields and validators still count as part of its check.
