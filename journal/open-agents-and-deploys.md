# Open in agents, deploys and frameworks

Each has an expected-to-fail test in `tests/known`. Where no code is named, the options were only weighed by reading.

## Deploys and upgrades (`test_open_deploys.py`, `test_open_limits.py`, `test_hosts.py`)

- **A host that is killed just after a turn** was open here, and has since been ended by [the record of rest](record-of-rest.md).
- **A tool reads data files from the disk as it is now.** Serving copies [was built, and undone](bugs/a-token-deploys-half-of-the-app.md) when it erased confirmed notes. A file that a deploy has replaced and one that a tool or an operator has written look the same, and need opposite answers. Only [a host's import](bugs/a-changed-data-file-ended-a-host.md) is given copies.
- **`stoker upgrade check` misses what parks a session later.** It would have to run methods and tools, which have effects, on messages that have yet to come. The session parks and loses nothing.
- **A call that finished while 0.4.0 was cancelling it,** and a clean-up that makes more or fewer calls after that upgrade. That release stored the result and not the cancel, so its journal is the same as that of a call which was never cancelled. [Three rules were built and measured](adopting-old-sessions.md#calls-that-the-old-loop-had-already-cancelled). Such a session parks to ask.
- **A session from before 0.4.0 refuses Pydantic's spelling of a dataclass.** Reading it a second way would turn a refusal that its journal has already met into a value. Doing so only after the upgrade's step would refuse, in a replay, a message that was accepted just before its host died. Today's refusal loses nothing.
- **The last drain of a rollback.** For 60 s, a rollback looks just like a host that missed a deploy, which must get no sessions.

## Agents (`test_open_agents.py`)

- **A call's result in a queue that is newer than the message, or has had other items of its class.** A restart drops it. Counting every queue [was built twice](bugs/a-restart-dropped-an-agents-own-queue.md), and each time testers' sound agents parked for good, over a pool's slot or a turn's own list of work. Python does not show what a value was made of. Nor does it show that a message chose a constant, which is taken for a mark.
- **A clean-up that waits for an endless task, and one that needs a cancelled leftover.** Each fix is the other bug: Stoker must either cancel the other task or wait for it. [Three forms were built](open-clean-up.md). A time limit would turn a hang, which a close ends, into a clean-up that is cut short.
- **A failure that an endless agent never handles.** It may handle it in its next turn. The status lists it meanwhile.
- **A dropped generator in a large cycle.** The search is bounded, since it runs whenever the agent rests.
- **Counts after a replay that stalls or parks.** [Events and timelines now say](bugs/a-read-message-counted-as-unread.md) that all messages were read. Before the first of those, the count errs upwards. Unhandled failures since the session's row are known only to a replay, and so is the handling of those in the row (`test_open_sessions.py`). Dropping the row's failures, as was done before, hid real ones.
- **What a closed or parked session was waiting for** (`test_open_sessions.py`). [Only a running agent can be asked](bugs/a-timeline-guessed-what-was-awaited.md). One that is in `asyncio.wait` or a `TaskGroup` shows only which calls are awaited by any task.
- **A proxy's copy of a refused `open`** (`test_open_sessions.py`). A plain HTTP client is told to send a refused request again, so the host gets the same bytes from a proxy's copy and from a user who still wants the session. Stoker's client raises `InDoubt` if any try went unanswered. That leaves a proxy which both answers and keeps a copy, and stopping that needs a write for each refusal, when the cluster is full. [`DELETE` does it on request](late-copies.md).

## Others

- **A delay that a helper adds for `Timeout.reschedule`** counts the time spent parked. [A looser rule](bugs/a-timeout-counted-the-time-spent-parked.md) was built, and put off fixed deadlines. The test is in `test_open_timeouts.py`.
- **Plain globals.** A scan for agents that assign to globals could give them their tenant's own worker. It would miss every change made through an alias, leave a tenant's sessions sharing, and slow any agent that has a cache.
- **A write to a file that the import opened.** Python raises no audit event. Comparing positions after a step would notice it only once it had happened, and would park agents that log that way.
- **A remote MCP server with neither sessions nor a stream of notices.** Its only sign of a restart is a closed connection, which every idle server gives too.
