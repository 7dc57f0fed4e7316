# A task that a clean-up only signalled was cancelled with its work undone

**Found by** a tester of clean-up, the fourth in a row to break the same code.

**How it showed.** After a cancel, `finally: await audit.put(entry); await release()` never wrote the entry. Nor did a writer that was busy
or waited through `wait_for`, and a sleep under `shield` gave a task no time. All of these worked under loop rules 2. In the other
direction, a task that had been let go on ran until the last clean-up of any task had ended.

**Cause.** Work that a clean-up could refer to was frozen, and Stoker guessed from the clean-up's frames and loops whether it was waiting
for that work.

**Fix.** Nothing is frozen, and nothing is guessed about waiting. Work that is tied to a clean-up (`replay/ties.py`) runs as in plain
asyncio until that clean-up ends (`replay/reprieve.py`), and is then swept like any other. Ties are noted at the cancellation, as well as at
the first wait. The analysis of polling loops, the calls that were held back and the timeouts that were put off are gone.

**The choice.** A cancel should start no new effects, and a clean-up should get the work that it counts on. Where code could mean either, the
work goes on. That is what its author sees in plain asyncio, one `cancel()` prevents it, and dropped work is silent.

| Weighed | Why not |
|---|---|
| Plain asyncio: all tasks run until the clean-up ends | A pipeline that has nothing to do with a slow clean-up deploys seconds after the cancel, which is [the first bug](stopped-agent-goes-on.md) |
| Only asyncio's primitives are signals | `while pending: await sleep(1)` never ends once the task that empties the list is cancelled |
| Any shared object is a signal | `self` and the agent's arguments tie everything to everything. Plain data wakes no task, so it counts only where the code sleeps |
| Keep the tasks that wait for tied work | `use(machine)` would go on beside `destroy(machine)`. Such a task gets its cancellation when the tied work ends |

**What I got wrong.** The cell that `super()` uses tied every task that awaited a call to every other. A `gather` counted as a signal. A
sleep deep in a library counted as the clean-up's own, which could have differed in a replay, so only async code is searched for one.
A task that had lost its reprieve still refused its cancellation, so the sweep
spun. A listener that was kept could have taken a message from the next run after a restart, so it gets none while the clean-up is busy.

**Tests.** `tests/workflow/test_clean_up_like_asyncio.py` generates programs, and runs each as an agent and under plain asyncio in virtual
time. Tied work must begin and end the same calls at the same moments, and other work must begin none after the stop. The cases as found
are at the end of `test_clean_up.py`. Tests that expected tied work to be frozen now expect it to run. Two older generators keep their
records in one shared object and sleep in their clean-ups, which now ties all their tasks, so they fail. I first
hid their sleeps to make them pass, which was wrong: the failure is real. They are now expected to fail, beside those variants.

**Cost.** Tied work can start calls between a cancel and the end of the clean-up: see [what is open](../open-clean-up.md). Each task that the
sweep cancels costs one search of what its handlers can refer to, and large data that they share is searched once. With 50 tasks that share
20,000 records, driven by hand on a busy machine, the cancel's step went from 0.04 to 0.28 s of CPU, and from 2.5 to 0.36 s if each has a task
of its own. Ordinary steps are not touched.
