# Open bugs in clean-up

This page records earlier attempts. [What is still open](open-agents-and-deploys.md) has a page of its own, which names the tests. All these bugs were the price of [an earlier rule](bugs/clean-up-guesses-what-it-waits-for.md).

**Tied work starts calls after a cancel.** `finally: await log(); task.cancel()` lets the task run during `log`, as plain asyncio and loop
rules 2 do. Holding such a task until the clean-up seemed to wait for it was tried, and mended four times. Each version dropped some work
in silence, because the same code is also the way to give a task time.

**A plain flag reaches no task that the clean-up does not name, unless the clean-up sleeps.** With `stop = True; await save()`, plain
asyncio lets the task race against `save`, and Stoker cancels it at once. A loop that polls such a flag by making calls, and never sleeps,
does not end. Tying every task that shares an object with the clean-up would close this. It would also keep every worker of
`finally: await save(results)` going after a cancel, and every task of an agent that is written as a class.

**In an agent that is written as a class, a clean-up that sleeps keeps every task that holds `self`.** So does one that uses a queue or a
lock of `self`. The frozen tasks of the earlier design got this right, and two generators of random programs that passed then are now
expected to fail. Their variants that name no sleep pass. Leaving plain data out of the rule was run, and the programs then pass, but
`while self.pending: await sleep(1)` never ends and the pending work is lost, which is worse. Tying only data that one side changes and the
other reads would narrow it. That needs an analysis of writes and aliases, and was not built. It would not pass all those programs
either, since some of their tasks read a dict that the clean-up writes.

**A leftover task that waits for an endless child never ends.** `asyncio.run` and loop rules 2 cancel both together. Doing so here would
bring back [the clean-up that was cut short in silence](bugs/gathered-clean-up-cut-short.md), since `finally: await child; await destroy()`
reads the same whether or not the child will end.
It is a regression, and needs no cancel: a return is enough. A generator's clean-up, an older sibling, and an event that the child sets as it
exits show it too.

The rule of `asyncio.run` was then tried in three forms, each run against the clean-up tests with no test changed. None was kept.

| Once the agent's function has ended | Gained | Lost |
|---|---|---|
| No earlier task is kept, and all that are left are cancelled together, once | Both expected failures pass, and on a real cluster the agents that return end | 18 tests fail. On a real cluster a cancelled `gather(upload(), ...)` with `finally: while pending: await sleep(1)` never ends, though it does under loop rules 2 |
| Clean-ups that have begun keep their work, and the other tasks are cancelled together | One expected failure passes | 12 tests fail |
| The same, but only after a return or a restart | On a real cluster the agents that return end, and so does the `gather` | 5 tests fail, and the hang stays after a cancel |

In every form the generated programs of `test_like_asyncio.py` fail (seed 1011 in all three): a background task's
`finally: await machine; await destroy()` is cut short in silence. I had expected the first form to lose nothing that plain asyncio gives.
But `asyncio.run` ends the polling `gather` only by cancelling its clean-up a second time, so its rule cannot be had together with "each task
is cancelled once". The other two forms lost nothing that I saw loop rules 2 give, but they delete no code, and trade a hang that shows,
and that `close` ends, for a clean-up that is dropped unseen.

**A task that the clean-up finds by a computed name is cancelled.** Ties are read from the names in the code, and
`getattr(it, kind + "_task")` has none for it. [The fix for indirect ties](bugs/indirect-ties-are-missed.md) left this, and the helper that
checked the changed tests added its test. No fix was tried.

**A gathered clean-up never gets the lock of a task that shares its data.** A tester found it. The clean-up sleeps, so a list that both
name ties the lock's holder to it, and the holder is not cancelled. Such ties used to end with the agent's function. They now outlast it
(d168192), because a gathered clean-up that polled for its flusher's work never ended. That hang is the more ordinary, so the change stays.
No further fix was tried.

**Closed.** The ties are gone: see [cancellation-like-asyncio.md](cancellation-like-asyncio.md).
