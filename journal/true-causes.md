# Accounts that last, and that blame the right call

**The problem.** Only the last turn had a timeline, in one host's memory. Its critical path began at whichever call ended last, which is often one that was cancelled. Timers were told from timeouts by whether they ended within 0.25 s of another call.

**Causes.** I expected to have to ask the agent's loop what each task awaits. The host already knows: it feeds an agent one entry at a time, and each call, cancellation and end comes back as the result of one entry. Noting that index costs an assignment. It also covers what `after` missed, such as a chat's calls waiting for each other. Two things did need the loop. A timer says whether it is an `asyncio.sleep`. And it keeps the entry at which it was set, since the alarm of a spent timeout covers later timers, and the path would otherwise jump over real work.

One guess is left, and the manual says so: which of several open calls an agent needs.

**Storage.**

| Option | Why not, or why |
|---|---|
| Rebuild every turn by replay | An ended agent's journal is dropped |
| Write spans only at compaction | Free in the log, but a restart loses the last minute, which is what a developer looks at |
| A record as each turn ends | A commit of its own, just when a quick client sends its next message |
| **With the record that drops a journal, or a second after rest** | Chosen. Whatever is not stored can still be replayed |

A span takes 63 bytes and 0.9 us in a record of 40 (`benchmarks/operating.py`). Short agents pay more for each. I first stored only calls that had ended. A sleep before a `receive` then seemed to lead to nothing once the session had left memory, so open calls are stored too.

**Outages.** A replay marks the calls that it takes up. My first test failed because a restarted cluster moves a shard twice: the first host takes all, and gives half away a second later. A call that was delayed by over 5 s is therefore stored as it ends. While it still runs after a second move, nobody knows when it began, and the account says only that the session has changed hosts.

**Overload** showed no warning because the counts began when someone looked, so `stoker status` saw half a second, and needed 100 steps in it. Hosts now keep their own last half minute.

**Approvals.** An answer to a question no longer begins a turn. An approval by a plain `receive` cannot be told from a new request, so it still does, and the work before it is one turn back.
