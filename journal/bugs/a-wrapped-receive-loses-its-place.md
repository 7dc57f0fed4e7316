# A receive in a task, a `gather` or a `shield` lost its place after a `wait`

**This fix was [undone](a-receive-that-is-never-awaited-takes-a-message.md), and the bug is [open](../open-messages.md).** What follows describes the attempt.

**Found by** a tester who compared the system with 7b4c84e. [The first fix](a-finished-wait-swaps-messages.md) left it open.

**How it showed.** With `name = create_task(ask())`, and a `wait([job, name], return_when=FIRST_COMPLETED)` that the job ended,
`city = await receive()` got the first message and `await name` the second. A bare receive swapped in the same way with one made after the wait.

**Cause.** A wrapper whose waiter had gone counted as given up, however that waiter had ended. To keep every such receive in its place is no
answer, since most agents that race a receive never look at the loser again, and would skip a message.

**Fix.** The earlier attempts asked whether the code *can* read the receive, which is true of anything in a set or an attribute. This asks
whether it *must* (`replay/bound.py`). A receive that outlasted such a wait stays ahead of all later ones if a local variable holds it or a wrapper
of it, and on every path through the bytecode the next use of that variable gets its value. That is an `await`, `result()`, or passing it to `gather`,
`wait_for` or a call. Paths that raise are left out, and `done()` and `in` do not count as uses. Every other receive is served as before.

**How it was checked.** Before the change I wrote 56 agents, each with a bare receive and four wrappers, and 17 single ones. Five more were added
later, which makes 322 programs. Each ran under three timings of the messages, on 7b4c84e, before the change and after it. Every replay matched its
live run, and no program that had ended now hangs. These are the messages, numbered as sent, that the agent got with the receive in a task:

| After the wait, the agent awaits a later receive, and | 7b4c84e | Before | Now |
|---|---|---|---|
| then awaits the first (listed as first, later) | 1, 2 | 2, 1 | 1, 2 |
| then awaits it only on a branch, or through an attribute or a set | 1, 2 | 2, 1 | 2, 1 |
| cancels the first later, in any of eight ways | 2 | 1 | 1 |
| replaces it in an attribute in each turn of a loop | Still waits after five | 1, 2, 3 | 1, 2, 3 |
| would await the first, but a failure skips that, and it receives again | 2, 3 | 1, 2 | 2, 3 |

In the last row the later receive now gets its own message. The task has read the first, and the agent drops that result, as it would with no wait.
With a bare receive, a `gather` or a `shield`, the unread message comes back and the agent gets 2, 1.

**What I got wrong.**

- I looked for these receives before unread messages had been taken back. A random agent showed that one could then be passed in that very step.
- A task that had itself been given up on held a place for its receive, so the agent skipped a message. Only a task that is still wanted counts.
- I looked `stoker.emit` up without loading it, so the order depended on what the process had run before.
- An `await` can merely see off what was cancelled. So no path may cancel anything first, and the function may not name `CancelledError`,
  `BaseException` or `return_exceptions`.

**Tests.** `tests/workflow/test_outlasted_receives.py`, which was run on Python 3.11 to 3.14. 6,000 further random agents were run once on 3.11.

**Cost.** An agent that relied on the swap now needs two messages before the later receive ends, as it did on 7b4c84e. For each entry, the
variables of the task that waited are searched while such a receive stands before another. That was not measured. This changes what loop rules 3
replay, and leaves rules 1 and 2 as they were. [Some forms stay open](../open-messages.md).
