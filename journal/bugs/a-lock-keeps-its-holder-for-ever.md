# An agent that had returned never ended, and a task was cancelled twice

**Found by** a tester of the change that [tied work to a clean-up](clean-up-guesses-what-it-waits-for.md). That change caused both.

| How it showed | Cause | Fix |
|---|---|---|
| A leftover task's `finally` waited for a lock that its endless child held, or polled a set that its children leave as they end | The lock or the set tied the child, whose cancellation was the very thing awaited | Locks and plain data tie work only to the agent's own clean-up, and locks only until its function ends, when plain asyncio cancels every task |
| After `await log(); task.cancel()`, a task that caught the cancellation lost the rest of its clean-up | It still counted as kept work, and was cancelled again | The clean-up's cancellation is that task's one cancellation |

**What I got wrong.** I first ended ties through plain data with the function too. The tester showed that a gathered task's
`while pending: await sleep(1)` then lost its flusher, and never ended. That loop reads like one that waits for a cancellation, so one of the
two must hang. The one that has work to finish is kept, and the other is now an expected failure.

**Tests.** Those of a child that is cancelled, in `tests/workflow/test_ties.py`.

**Cost.** Ties are searched for once more when the function ends. A child that is awaited by name is [still open](../open-clean-up.md).
