# After a takeover, an abandoned attempt's failure failed a healthy call

**Found by** a code review as a lead, and shown by a tester of the core.

**How it showed.** One machine was paused for 7 s, and its calls began again elsewhere. When it returned, shards moved for balance. The old copies then timed out, and their `Timeout` failed calls whose real attempts were healthy.

**Cause.** A new owner does not know the attempt numbers of the last one, so it took any failure from any instance for the current one.

**Fix.** Two holders of one step prove that one was given up, and the new owner cannot tell which. So once it has heard of two, no failure counts. A success still does, and if both fail the step is sent again.

Never counting an adopted failure is simpler. It would run a failing call with no retries twice at every planned move of a shard, and a third test now forbids that.

**What is left.** If the later attempt's node is gone too, the earlier attempt is the only one, and its failure counts.

**Cost.** One more run when both attempts fail. **Tests:** the two `test_after_a_takeover_*` in `tests/host/test_late_attempts.py`.
