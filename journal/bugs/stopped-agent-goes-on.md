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

## What went wrong in the first fix

A tester of the change found four regressions in plain programs. The text above describes the first fix, and this corrects it.

| How it showed | Cause | Fix |
|---|---|---|
| Twenty tasks behind a `Semaphore(1)` all got their turn as the agent ended. A task in `gather(*jobs, return_exceptions=True)` woke, and announced that all had finished | Tasks were cancelled one at a time, and those whose turn had not come ran on in between | All tasks are held from the instant that the sweep begins. The loop sets a held task's next step aside until the task is cancelled, or clean-up waits for it |
| A task in `except TimeoutError:` was never cancelled | A timeout is made from a `CancelledError`, and any such exception in the chain of contexts counted as clean-up | The chain counts only in a task that the loop knows to be cancelled, and a timeout's own cancellation is skipped |
| `finally: await wait_for(destroy(machine), 30)` found `machine` cancelled | The search for what clean-up needs knew only bare awaits and `gather` | Every call of clean-up keeps its dependencies. A task or call is also kept if clean-up has put a callback on it, which every way of waiting does |

Cancelling all tasks in one go, as `asyncio.run` does, was weighed again. It would break `finally: await flusher`, which works under rules 2,
because the flusher would be cancelled before the clean-up could ask for it. Holding gives the same guarantee without that. My own first
version held the task that closes a generator, and never let it go. It also let a task that awaited the same call as the clean-up take
that call with it. Such a task now stays held until the call is over, and is cancelled then.

`finally: await queue.join()` after a Stop cannot finish, since the workers are cancelled and nothing ties the queue to them. It was cut
short in silence, and the session ended as cancelled. The session now fails, and says why. Letting the workers go on would start ordinary
calls after a Stop, on a guess.

**Tests.** Those from `test_tasks_that_queue_for_a_lock_get_no_turn_as_the_agent_ends` on, in `tests/workflow/test_wind_down.py`.

**Cost.** One more Python call for each callback, not measured. Such a `queue.join()` did finish under rules 2.

The sweep was later rewritten: see [clean-up-loses-what-it-waits-for.md](clean-up-loses-what-it-waits-for.md).
