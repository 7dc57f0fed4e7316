# A session from before the upgrade still skipped approval

**Who found it.** The author of [the first fix](tool-ran-without-approval.md), who listed it as a cost.

**How it showed.** A session that began on 0.5.0 went on running tools unasked after the upgrade, for as long as it lived.

**Cause.** The fix was tied to the session's rules, so that its recorded steps would replay.

**Fix.** Only the recorded steps need the old behaviour. The first new step that calls a model, or judges a tool call, stores a decision that says so. From that step on, the run and all its replays complete the arguments.

**What I turned down.** Parking at such a call does not work: a resume replays the step, and a replay cannot tell whether the earlier release had already sent the call. Recording only at the tool call has the same hole after a crash. So the record is made at the model call before it.

**Cost.** One record for each older run. A reply to a request that the earlier release sent is still judged the old way if it is first seen in a replay, since its tool may be running already.

**Test.** `test_an_older_session_asks_for_approval_from_its_first_new_step` in `tests/integrations/test_as_alone.py`.
