# A deploy that stopped catching a call's failure ended a working session

**Who found it.** The developer of [an earlier fix](a-deploy-fails-a-session-behind-a-wait.md).

**How it showed.** The old code had caught a failure and gone on. The new code let it through to a `finally`, which waited, so the session passed its trial and failed when the clean-up ended.

**Cause.** Only a step that waited inside a handler was recorded. So a step that had caught the failure looked like one that had never run.

**Fix.** Every step that reads a call's failure is now recorded, before any call that it makes is sent. If that record has no error and the new code holds one, the session parks. If there is no record, the old code never acted on the failure, and the new code takes it like one that came after the deploy. Inferring the same from later entries was the other idea, but the call that would prove it is usually still running.

**Cost.** One small record for such a step, whose calls wait for one more commit. Steps with no failure cost what they did.

**Test.** `test_a_failure_that_a_deploy_stops_catching_parks_behind_a_clean_up` in `tests/host/test_changed_code.py`.
