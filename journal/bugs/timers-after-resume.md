# Time spent parked was taken off an agent's next timers

**Found by** a tester of values.

**How it showed.** An agent blocked and parked. After a fix and a resume, its new `asyncio.timeout(4)` fired at once, and its new sleep did not wait.

**Cause.** An agent's clock is the time of its last entry. The step that blocked ran for the first time at the resume, on that old time.

**Fix.** `Halted` records, for each agent, the first step that is sure never to have run. The record of the resume gives the entries of
those steps its own time, or the agent's start if it is the first step, and the replay waits for that commit. No step that has had an
effect changes, so this holds for sessions of all rules, and for `stoker.now()` and the agents that the step calls.

I first planned an entry that would shift the timers inside the loop. It would have missed a child that starts on its caller's clock.
Moving the last entry at every resume would be wrong too: if a bad deploy blocks in the replay of a step that began a long sleep, that
sleep must still end on time.

**Limit.** If the step first blocks in a replay, as just after a takeover, the host cannot know that it never ran, and its time stays.

**Tests.** `tests/host/test_resuming.py`.

**Cost.** A resume waits for one commit before the replay. `Halted` and a history each have two more fields.
