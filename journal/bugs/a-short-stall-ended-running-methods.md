# A stall of two seconds threw away a sandbox's running methods

**How it showed.** A sandbox's node was stopped for 2 s while its methods ran on. Each was killed and began again, so a call of 20 s lost 17.2 s.

**Cause.** A host takes an instance for lost after 1.25 s of silence, and revoked its bindings at once. The lease, of 3.5 s, was still good, so only the revocation ended the work.

**Fix.** A host waits until 2.5 s of silence before it revokes a binding that has a running call or a warm object. It does not wait if the node has restarted, or still reports without that sandbox, since the work is then dead already.

| Real processes, calls of 20 s that are disturbed after 15 s; one run each | Seconds lost before | After |
|---|---|---|
| The node stalls for 2 s | 17.2 | 0.2 |
| The sandbox is killed | 20.5 | 21.7 |

So a real loss costs 1.2 s more, and its pause is 6.7 s of the promised 7. That promise sets the 2.5 s. The lease would bear a stall of about 3.1 s.

| Rejected | Why |
|---|---|
| Freeze methods when the lease lapses, and thaw them | A lapsed lease must kill, or one holder is no longer sure |
| Count the wait for the lease from the start of the silence | A node that is silent to one host may still be renewing its lease |
| Revoke at once, and withdraw that if the node speaks | A loss would cost no more than before. But the host's commit and the node's next read would have to fit in what the stall left of the lease, so it bears hardly longer stalls, and it changes the argument for one holder. Not built |

A stateless call is still sent elsewhere after 1.25 s. The first result wins, so that costs a second run and no time.

**Tests.** `tests/host/test_stalled_sandboxes.py`.
