# An upgrade turned a failure into a success

**Who found it.** A tester of the fixes to replay.

**How it showed.** On 0.5.0, a result's `__post_init__` looked for a file that only the sandbox had, and the agent handled the error. After the upgrade, the call replayed as a success.

**Cause.** Validators that raised were passed over for every result, on the wrong guess that what its producer had accepted, its agent had accepted too. An existing test showed otherwise, and its input had been changed to fit.

**Fix.** Earlier releases recorded no verdict, so such a result parks its session. Replaying it as a failure would be right here, but would repeat a charge whose receipt has merely expired. The test has its input back.

**Cost.** A session from 0.5.0 parks if a validator refuses one of its saved results at its first replay.

**Test.** `test_a_result_that_an_earlier_release_may_have_refused_parks` in `tests/workflow/test_saved_values.py`.
