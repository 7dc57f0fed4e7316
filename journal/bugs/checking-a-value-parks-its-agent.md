# Checking a large value parked its agent

**Found by** a tester of values. It was a regression of reading every value back.

**How it showed.** An agent that emitted or returned 250,000 small Pydantic models (8 MB, well within the limit) was parked for blocking,
and told to move the work into a tool. A wide fan-out of one future inside a validated record did the same.

**Cause.** Notes are taken, and a result is read back, within the agent's step, and the watchdog charged all of it to the agent's 5 s.

**Fix.** A tick that finds the step in Stoker's code for values, or in a library that this code has called, is excused, up to eight times
the limit. The app's own validators are still charged. The worker tells its host that it is making progress meanwhile, or the host would
end it after 10 s. A host that runs a trusted agent on its own loop excuses nothing, and moves the run as before.

**What I dropped.** Doing the work outside the step would mean that `emit` could no longer raise `BadRequest` where the value is sent.

**A second bug, and a wrong guess.** The test of an endless loop sometimes hung. I blamed ticks that land in `importlib`, which start the
count again. A dump of the watchdog's state showed otherwise: its step number had gone up in mid-step. A finalizer had closed an earlier
test's run inside this step, and leaving that run switched the watchdog off. `AgentLoop.enter` now puts back the run that was being watched.

**Tests.** `tests/workflow/test_large_values.py`, and `test_work_on_values_does_not_count_as_an_agents_own` in
`tests/execution/test_workers.py`.

**Cost.** An agent that writes values in an endless loop holds its worker for up to 45 s before it parks, where it was 5.
