# A call's retries were counted anew on another host

**Who found it.** It was a known issue.

**How it showed.** A call with `retries=3` could fail more than four times.

**Cause.** The count was only in its host's memory.

**Fix.** Each counted failure is stored, in the record that already carries a call's suspicion.

**Cost.** One small record for each retry. A failure in the last moment before a crash may go uncounted.

**Test.** `test_a_new_host_knows_how_many_retries_a_call_has_had` in `tests/host/test_exact_replays.py`.
