# Clean-up found the work that it waited for cancelled

**Found by** a tester of cancellation, the second in a row to find nine bugs in this code.

**How it showed.** After a cancel, `destroy` never ran and the session ended as cancelled: once with `finally: await wait_for(ready, 30)`, where `ready` awaited an older task, and once in an async generator's `finally: await destroy(machine)`.

**Cause.** The sweep took one task at a time, and asked whether clean-up waited for *that* task, with a separate test for each way of waiting. Calls were swept before generators were closed.

**Fix.** The sweep is rewritten around one flag, `Stint.spared`, and three rules.

1. Only what is spared runs. Clean-up is spared, and whatever is spared keeps what it has started and what it waits for. That is one graph search, over the same edges for every way of waiting.
2. All else is cancelled once: the agent's function, then the tasks, each before those that it made and before its older siblings, then abandoned generators are closed, and the calls go last. The search is made again before each stage.
3. The sweep's cancellation carries a `Dismissal` as its message, which asyncio passes down to children, and what is spared refuses it. asyncio then cancels the waiting task when the spared work ends. That replaces the code that postponed a task because it shared a call with clean-up, or waited for a task that was cleaning up.

The message also tells when a cancelled agent's clean-up has awaited work that was cancelled with it. That used to end the clean-up in silence, and now fails the session with the cause. That was [later narrowed](clean-up-finds-earlier-work-cancelled.md).

**What I got wrong.** I first counted a `TaskGroup`'s parent as waiting for its children, so they worked on while a `finally` in the group's body ran. The random trees of tasks showed it at once. It waits only once it is leaving the group. Closing generators before the tasks were cancelled changed an order that a test pins. Cancelling all siblings together, as `asyncio.run` does, lost `machine` in `use(machine)` when both were tasks, so the newest goes first.

**Tests.** In `tests/workflow/test_wind_down.py`, those from `test_clean_up_keeps_the_older_task_that_its_task_waits_for` on. `test_like_asyncio.py` runs random programs both as agents and under plain asyncio in virtual time. It passes on Python 3.11, 3.12 and 3.13.

**Cost.** A task's clean-up cannot keep a younger sibling. With 64 tasks or more, siblings are cancelled several at a time to bound the searches, so it may not keep an older one either. `asyncio.run` cancels them all together. CPU time for each entry, driving one agent by hand on a busy machine: 154 µs before and 290 to 400 µs after while 3,000 tasks clean up. Plain steps are unchanged.
