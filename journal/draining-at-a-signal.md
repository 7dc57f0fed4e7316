# Draining at a signal

**The problem.** Kubernetes and systemd stop a process with SIGTERM, and a node took that as an order to exit at once. A tool or model call of 8 s that was 3 s old started again elsewhere, and took 12.4 s. The manual's cure was `stoker drain` before each restart and `--undo` after it, which no orchestrator does by itself. A stop also lost [what background jobs had written](bugs/background-work-was-lost.md).

**The design.** The first signal starts a drain of at most 25 s, and a second ends it. The same two calls now run once, and take 8.2 and 8.1 s (one run each, on real processes).

- **An instance node enrols again with `stopping`.** Its next incarnation overwrites that, so nobody has to undo anything. Writing the operator's drain key would have left a node drained if it died before removing the key.
- **A stopping node is not a drained one.** A drained instance has been taken out of use: a call that only it could serve fails, the check of whether tenants may share caches ignores it, and it is forgotten after ten minutes. A stopping one is expected back. So the host has two flags, `drained` and `draining`.
- **A host needs no entry,** because its heartbeat already says that it drains.
- **Nothing is waited for that nobody could take over,** so Ctrl-C on one machine stays quick. An instance node also gives up once no host has been in touch for 2.5 s, and a host once the ledger has been away for 3 s.
- **Saves are the exception.** After 20 s, or at once if there is no peer, a sandbox releases its bindings unasked and waits until the ledger shows that they are over. A host with no heir stays while a stopping node reports that it has directories.

**A wrong guess.** I first let a host exit as soon as it had no shards and saw a fit peer. When both hosts were signalled together, each still saw the other as fit, one handed its shard over, and both exited before the saves came. A host now waits a second before it believes in an heir. The simulated test found this on three of four runs.

**Rejected.** Stopping the sandboxes before the hosts in `stoker up` would have served only that command, and not `systemctl stop 'stoker@*'`. A setting for the 25 s was left out: `stoker drain` still serves calls of any length.

## What is left

- The heir replays only after the owner has let go, so a host's drain still pauses each working session for its replay.
- A sandbox that gives up a running call at 20 s loses what that object's background programs wrote since its last call.
- Streams of a stopping host break when it exits, and clients reconnect.
