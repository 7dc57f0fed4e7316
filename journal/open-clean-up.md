# Open bugs in clean-up

Their tests are in `tests/known/test_replay_loop.py`. All are the price of [the present rule](bug-clean-up-guesses-what-it-waits-for.md).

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
bring back [the clean-up that was cut short in silence](bug-gathered-clean-up-cut-short.md), since `finally: await child; await destroy()`
reads the same whether or not the child will end.
