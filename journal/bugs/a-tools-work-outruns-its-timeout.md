# A tool's own work ran past its timeout

**Found by** a tester of values. It was a regression of `checking-a-result-times-its-tool-out.md`.

**How it showed.** With `timeout=1`, a tool succeeded after 10 s if its result had a slow generator in an `Iterable` field, or if it left a
task that blocked.

**Cause.** Both ran after the body had returned, under the longer limit for checking a result.

**Fix.** A result whose type has such a field is written and checked before the timeout ends. The timeout starts anew before the worker runs what the call has left.

**What the first version broke.** It wrote the result once beforehand, to read the fields. A tester showed that this used up a generator
that a validator had returned, so the field arrived empty. `test_a_generator_from_a_validator_keeps_its_items` shows it.

**Test.** `test_a_tools_own_work_after_its_return_times_out` in `tests/sandbox/test_checking_results.py`.

**Cost.** A result whose type has an `Iterable` field has its check counted against the timeout. In one run by a tester, 100,000 records then outran `timeout=2`, and 40,000 did not. A call and its leftover
tasks may together take twice the timeout. A result's serializers, computed fields and validators still count as part of its check.
