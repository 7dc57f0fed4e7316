# Making a lease hold when its holder cannot run

## The problem

Promise 3 says that a session has one holder. A host that loses touch with a sandbox commits a revocation, waits
4 s and binds the session elsewhere. The old holder's lease is 3.5 s, so the promise rests on all its stateful work
being dead by then. The hard case is a holder that cannot act: stopped, swapped out, or with a tool holding the GIL.
A worker that wakes from SIGSTOP runs its next line before any check can.

## Options

| option | controller paused | all processes paused | tool holds the GIL | tool's subprocesses |
|---|---|---|---|---|
| The controller kills at a lapse | fails | fails | holds | holds |
| A thread in the worker watches the lease | holds | races the tool on waking | fails | holds |
| A watchdog process | holds | races the tool on waking | holds | holds |
| `timer_create` with SIGKILL in each worker | holds | holds | a healthy tool is killed, as it cannot re-arm | survive |
| A PID namespace or a cgroup | needs one of the above to trigger it, and privileges | | | |
| **A timer in a fuse process, and tethers** | holds | holds | holds | holds |

Only the last was built; the others were ruled out by these cases, not measured.

The fuse is a tiny process that runs no user code, so it can always re-arm its timer. What makes its death useful
is `fcntl`: a pipe end with `O_ASYNC`, `F_SETOWN(-group)` and `F_SETSIG(SIGKILL)` has the kernel kill that process
group when the other end closes. The fuse holds such a pipe for each stateful worker, and each worker holds one
for each child's group. The chain runs from timer to grandchild with no process scheduled. The same pipe makes
stateless workers die with their node, where `PR_SET_PDEATHSIG` would reach only the worker itself.

`tests/sandbox/test_paused_holder.py` stops the controller alone, and then every process, and finds the worker and
its child dead within the host's wait and not one byte written after waking.

## Details that safety turned out to need

- **Both ends of a tether stay in one process.** At first the node kept one end and the fuse the other. After a run
  with about 900 workers, two outlived their node's shutdown. The kernel removes a file's own registration before it
  signals for the other end, so two closes at the same instant signal nobody: forced, 6 of 1,500 were missed. That
  shutdown itself was not reproduced, but a node's death makes exactly this race. Now the node and the fuse each
  hold a whole tether.
- **The fuse's deadline is absolute, and read before the renewal is sent.** uvloop caches `loop.time()` for a turn,
  so "the time left" computed after a pause is too long. `CLOCK_BOOTTIME` also counts a suspended laptop's sleep.
- **A renewal that reveals a revocation does not extend the fuse until the revoked calls are dead.** Otherwise a tool
  that ignores cancellation, followed by a pause, would live until the *new* lease ended, after the host's wait.
- **A revocation is remembered even while the binding is still being read.** That read may return the old binding
  after the revocation has been seen and then deleted.
- **A step is refused only by a read sent after it arrived.** An earlier read may predate its binding.
- **Stateful and stateless async calls use different workers.** Sharing would halve the processes, but then a 4 s
  outage of the ledger would kill every stateless tool too.
- **A dead fence is forgotten only when the ledger is seen without it,** not after a time. A host that dies between
  `Released` and its commit leaves the binding in the ledger for as long as the takeover takes.

`tests/sandbox/test_keeper.py` plays two keepers against a host with every read, message and death delayed at
random: 300 seeds with no second holder, and a second holder at once when the host's wait is halved.

## The freezer, which the audit found

I had tested with SIGSTOP and assumed that any pause was alike. A stopped process dies of SIGKILL at once. One in a cgroup v1
freezer dies only when thawed, so the fuse and the worker wake together, and the worker won: it had two effects a second after the
next holder had started. The signal has to be pending on the worker itself.

| the worker's own timer sends | problem |
|---|---|
| SIGKILL, re-armed by a thread | kills a healthy tool that holds the GIL for 3 s |
| SIGSTOP, undone by the fuse | stalls such a tool, and undoes an operator's own SIGSTOP |
| **a signal with a Python handler**, which reads the lease's end from shared memory, and kills or re-arms | covers the main thread only |

The handler runs before the main thread's next instruction, however long the GIL was held. The fuse still covers everything else,
a few milliseconds later. I found no kernel timer that signals a whole process group without some process running.

## What is not covered

A hypervisor that freezes the guest and hides the lost time defeats any lease. A process that leaves its group is
tethered by a patrol within 0.5 s, not at once. Effects already handed to another service need the fence number.
