# Draining at a signal

**The problem.** Kubernetes and systemd stop a process with SIGTERM, and a node took that as an order to exit at once. A tool or model call of 8 s that was 3 s old started again elsewhere, and took 12.4 s. The manual's cure was `stoker drain` before each restart and `--undo` after it, which no orchestrator does by itself. A stop also lost [what background jobs had written](bugs/background-work-was-lost.md).

**The design.** The first signal starts a drain of at most 25 s, and a second ends it. The same two calls now run once, and take 8.2 and 8.1 s (one run each, on real processes).

- **An instance node enrols again with `stopping`.** Its next incarnation overwrites that, so nobody has to undo anything. Writing the operator's drain key would have left a node drained if it died before removing the key.
- **A stopping node is not a drained one.** A drained instance has been taken out of use: a call that only it could serve fails, the check of whether tenants may share caches ignores it, and it is forgotten after ten minutes. A stopping one is expected back. So the host has two flags, `drained` and `draining`.
- **A host needs no entry,** because its heartbeat already says that it drains.
- **Nothing is waited for that nobody could take over,** so Ctrl-C on one machine stays quick. An instance node also gives up once no host has been in touch for 2.5 s, and a host once the ledger has been away for 3 s.
- **Saves are the exception.** After 20 s, or at once if there is no peer, a sandbox releases its bindings unasked. It writes each release that has a save to the ledger, as a **parting**, and exits. Whichever host next has the session commits it, then or after a restart, before it could have waited the lease out. Hosts delete a parting once its binding is over.

## Who commits the last saves

| Design | What happened |
|---|---|
| The sandbox waits for a host's commit, and a host with no heir stays while a stopping node has directories | Built first. When both hosts were signalled together, each saw the other as fit and both exited, in three of four simulated runs. A second's wait cured that. A tester then lost files by stopping the hosts first, which no wait can cure, and in one of nine stops of `stoker up` on a busy machine, which was not traced |
| `stoker up` stops the sandboxes first | Not built. It would serve only that command |
| **Partings in the ledger** | Chosen. The order of the nodes and the timing no longer matter, and hosts need not stay |

I first left partings out of backups, and a tester lost files by stopping every node, taking a backup and restoring it. A backup now has each parting whose binding still stands, with its blobs. It must leave the others out, since their blobs may have been freed.

A setting for the 25 s was left out: `stoker drain` still serves calls of any length.

## Sessions with several agents

A rolling deploy under `production-mixed` ran 161 steps twice in 24 sessions. A session's objects share one sandbox, and a drain holds its new calls back for only 2 s, then 4 s, in case a running call waits for one of them. With five agents some call was always running, so calls went on starting on the stopping node until its last second. They were cut off, the binding was revoked, and they began again 27 s after the signal. A stopping node has a deadline that ends any such wait, so there the hold now has no limit.

## What is left

- A session's method calls wait for its longest running one, for up to 20 s. [Replacing the node in place](replacing-a-node.md) avoids that.
- A sandbox that gives up a running call at 20 s loses what that object's background programs wrote since its last call.
- Streams of a stopping host break when it exits, and clients reconnect.
