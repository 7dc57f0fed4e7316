# A deploy failed a session behind a clean-up that only waited

**Who found it.** The developer of [the first fix](a-deploy-fails-a-session-behind-a-finally.md).

**How it showed.** New code raised in a replay, and a `finally` slept or waited for a task. The session passed its trial, and failed a moment later. Sessions from 0.5.0 were not protected at all.

**Cause.** Only new calls noted the exception that was being handled.

**Fix.** Every way to wait notes it, and so does a task that fails, since a `TaskGroup` holds that failure. Sessions from earlier releases have no such records. There an error counts only if it is the agent's own and its line is in a `finally`, an `async with` or an `except` that ends in `raise`. Looking at each task's frames after every step would have needed no hooks, but costs microseconds a step.

**What the first fix got wrong.** A tester's sound sessions from 0.5.0 parked at the upgrade. We took any decision as a sign that this release had run the journal, but a replay that moves to another worker is given its own. The trial now says how far the stored ones go. Another tester's retry loops parked in a harmless rolling deploy, since a host can leave between storing a failure and storing the record of the step that handles it. So past its last record, a working session is judged as an older one is. That still parked retries whose handler ends in `raise`, and errors that a caller catches, so both are now ruled out.

**Cost.** One `sys.exception()` for each wait, and one record for a step that waits in a handler. An older session that is truly cleaning up after its own error parks at the upgrade. Past the last record, a call's failure that new code no longer catches is not noticed behind a clean-up.

**Test.** `tests/workflow/test_new_errors.py`.
