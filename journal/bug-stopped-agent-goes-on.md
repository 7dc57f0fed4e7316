# A stopped agent started new work, and its clean-up was cut short

**Found by** a tester of sessions.

**How it showed.** While any `finally` block ran, a failed or cancelled agent's other tasks and queued calls went on, so `deploy` began
seconds after Stop. In the other direction, clean-up was cancelled a second time: when the quicker of two gathered tasks ended, when Stop
came during a leftover task's clean-up, or when unwinding dropped a held failure, which also made the session end as failed.

**Cause.** The end went in stages that waited for each other: the main task, then all other tasks, then all calls. Nothing knew which tasks
had been cancelled already, or which calls were clean-up.

**Fix.** From rules 3 (`replay/swept.py`, `sweep.py`), a failure or a Stop cancels every task once, the oldest first, letting each pass the
cancellation on before the next is looked at. Then it cancels every call that is not clean-up, before any new one is handed to the host.
A context variable marks what a task begins after its cancellation, so the calls, tasks and callbacks of clean-up are spared, however
deep. A task that is already handling a cancellation is left alone, and is cancelled later only if it goes back to ordinary work. Failures
wait while a cancelled agent cleans up.

**The choice.** An agent may catch a Stop and carry on, and at the moment of the Stop nobody knows whether it will. Either its background
tasks go on until that is known, or it loses them. It loses them. An effect after Stop cannot be taken back, while an agent that carries on
can start its tasks again. Work under `shield` is the exception, since its author has asked for just that, and
`try: await shield(commit) finally: await commit` is the usual way to finish a critical step.

My first version also cancelled the call that `finally: await destroy(machine)` depends on, so a Stop while the machine was being made
leaked it and failed the session. Tasks are cancelled before calls, so each clean-up has reached its first wait by then, and what that
wait needs is spared too.

A restart does not sweep tasks until the agent's function has ended, as a return does not. `finally: await flusher` works today, and
nobody has asked such an agent to stop.

| Tried or weighed | Why not |
|---|---|
| `task.cancelling()` as the mark of clean-up | A pending timeout sets it, it stays set in a task that swallowed a cancellation, and a task that shared a cancelled call never has it. The exception that the coroutine is handling says what is wanted |
| Cancel all tasks in one go | A `TaskGroup` or a `finally: task.cancel()` then cancels its children again, inside their clean-up. A swept task also ignores its owner's first cancellation for that reason |

**Tests.** `tests/workflow/test_wind_down.py`, which includes random trees of tasks. It passes on Python 3.11, 3.13 and 3.14.

**Cost.** After its first wait, a `finally` finds earlier calls and tasks cancelled, unless they were shielded. A task that stays in an
`except CancelledError` block for ever keeps its agent from ending, until `close`. CPU time for each entry, one run on a busy machine: 32 to
45 µs with a task for each call, and 27 to 123 µs while 4,000 tasks clean up.
