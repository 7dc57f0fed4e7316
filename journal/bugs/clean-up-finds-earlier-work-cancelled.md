# Clean-up that turned to earlier work late found it cancelled

**Found by** a tester who compared rules 3 with rules 2.

**How it showed.** After a cancel, `finally: await first; await second` found `second` cancelled, and `finally: await queue.join()` found the workers cancelled. So did `finally: await destroy(machine)` if a child task's own clean-up came first. All three finished under rules 2.

**Cause.** Whatever the clean-up did not wait for at its first `await` was cancelled then. At that instant an agent that will await `second` behaves exactly like one that will not, and to let all work go on would start effects after a cancel.

**Fix.** The two differ in their code. Work that the rest of the clean-up can still refer to is put on standby (`replay/standby.py`): its tasks are held, with their timeouts, and its calls do not start. It goes on when the clean-up waits for it, and is cancelled when the clean-up ends. All else is cancelled at once, as before. `replay/frames.py` finds the live variables of each waiting frame by the usual backward analysis of its bytecode. `replay/outlook.py` follows them, and enters an object only by the attributes that the code names. A wait on a queue, an event or a lock does not show who will end it, and neither does polling, so these let all that stands by go on.

| Weighed | Why not |
|---|---|
| Hold every task, and cancel nothing until the clean-up ends | It is simpler, but a call that is out may still be queued on the host. Of 100 calls on 16 slots, 84 would start during any slow clean-up, and child agents would go on |
| Keep all that the clean-up's frames hold | `try: await wait(tasks) finally: await save()` holds `tasks` too |
| Cancel the calls, and make them again when they are wanted | A call would run twice, under two keys |
| Let a leftover task's clean-up keep tasks too | Workers that share `self` would clean up one at a time. Rules 2 cancelled them together, so no program counts on it |

**What I got wrong.** I first followed every attribute, and the random trees of tasks showed at once that `self` leads to everything. I took a task that leaves a `TaskGroup` for one that waits on an event, which the new random programs showed. A held task's call can now finish before the task is cancelled, and the `wait_for` of Python 3.11 then drops the cancellation, so the result is hidden from it.

**Tests.** `tests/workflow/test_clean_up.py`. Its random programs run under rules 2 and 3: the clean-up and the work that it wants must finish alike, and other work must begin no call. Two tests in `test_wind_down.py` expected the old failure. They now expect it of an agent that catches the cancellation and carries on.

**Cost.** About 400 more lines. A call that is out, and that the clean-up names only to cancel it later, runs until then, as under rules 2. Work that is reached only through `getattr` with a computed name, or through a global, is still cancelled. One search of the agent's variables when its clean-up first waits, and a pass over its tasks and calls for each entry while anything stands by.
