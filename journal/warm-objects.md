# Keeping an object warm, and keeping what a failed call did

## The problem

A trial as a new user found that a session which waited for 70 to 110 s lost its shell and its development server, with no fault and no log line. The cause was not in the sandbox. A host puts a session out of memory after a minute, and could do so only once the session had given up its binding. Stop had the same effect, because a cancelled call ended the object's process. Temporary folders stayed on disk whenever their finalizers took over 2 s, or the worker was killed.

## Staying warm

| option | why, or why not |
|---|---|
| Keep the session in memory while it is warm | One line. But a host would hold half an hour of idle sessions in place of one minute, and replay all of them at a takeover. Not built |
| Give up the binding, and let the sandbox keep the process | The session could then be bound elsewhere while its old programs still ran, which breaks the promise of one holder. Not built |
| Leave memory and keep the binding | Chosen |

The row now has the binding and the time at which its warmth ends. A new owner leaves such a session on disk. Each pass over a shard loads those whose time is up, or whose sandbox is lost or draining, and the usual code ends their bindings. That takes no replay. A first plan put the end of warmth into the row's `wake_at`. Reading the code showed that a session which is loaded without a replay copies that field, so its real timers would have been lost.

A drain does not wait for these sessions. If the drained node is stopped within the minute before the next pass, a user who writes in that minute waits out one lease.

Hosts no longer move a session with warm objects to balance load, since that would kill a development server with no fault. The price is that a crowded sandbox keeps those sessions. It has not been measured. The benchmarks' class is plain, so their sessions move as before.

With the default settings, a server now lived for all 200 s of the same trial.

## Keeping a failed call

A host commits a cancellation at once, without asking the sandbox, and a failure has no snapshot. So neither can carry files.

| option | why, or why not |
|---|---|
| Wait for the sandbox before committing a cancellation | Stop would be as slow as the slowest sandbox, and failures would need snapshots in the journal and in replay |
| Let the next successful call commit what was left | No new code. But a user who presses Stop and goes home would lose those files when the warmth ends, with no fault |
| Have the agent's handle make a call that does nothing | Chosen. It is a dozen lines, and commits by the ordinary path |

The sandbox goes on from a kept copy only for a later call, or for the retry of a call that itself failed. A call that runs again after a fault starts from the committed state, so it never finds its own first attempt.

A plain `def` holds its worker's only thread, so it cannot read a message to stop. Refusing the option for such classes would have excluded the commonest method of all, `subprocess.run`. The node sends a signal instead, whose handler raises `CancelledError` once, as Ctrl-C would.

## Temporary folders

Watching `tempfile` would miss what programs make, and the list would die with its worker. So each worker that keeps an object gets a folder of its own as `TMPDIR`, inside one folder that its node has locked. The node removes it when the worker dies. Any sandbox on the machine removes the folders that it finds unlocked, which covers a crashed node with no record of process ids.
