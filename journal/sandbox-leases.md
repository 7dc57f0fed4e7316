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

The handler runs before the main thread's next instruction, however long the GIL was held. That left other threads and subprocesses,
and the audit saw a subprocess write at the thaw. I had concluded that no kernel timer signals a whole group. That was wrong.

## Alarms

A tether works because `O_ASYNC` can signal a group. So the question was which file has both `O_ASYNC` and a timer that a plain user can
move. The test that freezes seven kinds of writer showed the fault first: 9,750 bytes after a v1 thaw. Under v2 it passed, since a process
frozen there can still die.

| source of the event | verdict |
|---|---|
| `timerfd`, `eventfd` | no `O_ASYNC` |
| `io_uring` timeout linked to a write | needs a task to run, and containers often forbid it |
| TCP keepalive | whole seconds only |
| `TCP_USER_TIMEOUT` on unacknowledged data | counts from the first retransmission, which the caller cannot see |
| **`TCP_USER_TIMEOUT` on a connect** | counts from `connect`, in milliseconds, and can be raised later. Ends after 127 SYNs, so it is replaced every 20 s |

Only the last was built. The socket connects to itself, and `IP_MINTTL` drops its own SYN. As the user `nobody`, 100 alarms that had been
postponed for 10 s rang 7 to 43 ms late. The timer wheel's bound at 250 Hz is 256 ms.

**An alarm that rings early gives a wrong answer,** not only a lost call: the method sees its child die, and returns that. Hence:

- The fuse owns every alarm. A worker may hold the GIL, and handing over a socket that is already armed races with a renewal.
- A renewal moves the alarms, then the fuse's own timer, and then the deadline that workers read. A fuse that falls behind dies before any
  alarm rings, and each worker's timer has fired by then. Workers used to read the node's deadline, which runs ahead of the fuse's.
- Deadlines are absolute, from a time read before `connect`. A stall can only make an alarm late, and one of 10 ms has it made again.
- The kernel first looks at a connect after 1 s. With less of the lease left, a start waits for the next renewal.
- Before an alarm is replaced, `F_GETOWN_EX` shows that the group's id has not been reused.

## The instant of a start

`Popen` returns after the `exec`. A freeze, or the worker's death, at that instant left a child with neither tether nor alarm.

| the child waits | start, ms | with 500 MiB more heap | problem |
|---|---|---|---|
| not at all | 1.4 | 1.4 | the gap |
| not at all, but joins a group that has an alarm | not built | | it would not lead its group, as tools expect, and `start_new_session` cannot join one |
| in a `preexec_fn` | 5.5 | 31 | deadlocks beside OpenBLAS |
| in `sh -c 'read; exec'` | not built | | changes the environment, and loses `FileNotFoundError` |
| **in a small Python program, which then executes it** | 11.6 | 14.6 | slow, and it wraps the private `subprocess._fork_exec` |

The figures are one run of `python experiments/subprocess_gate/compare.py` on three busy cores.

I built `preexec_fn` first, reasoning that uvloop forks for every subprocess too. It passed every test, and 24 freezes of 24 where the old
code wrote late in 23. Then I read the reports on fork handlers. With NumPy multiplying 400 by 400 matrices in a thread nothing happened,
and with 1,500 by 1,500 it hung every time. The gate gave the same output and exceptions as plain `subprocess` for 17 ways to start a
process, on Python 3.11, 3.12 and 3.13.

At 10 ms each, a thousand starts in one turn of the loop would have a healthy worker killed as stuck. So a turn now spends 50 ms on
starts at most. Not waiting for the second `exec` would be faster, but a caller could then delete a program that had "started".

## Found on the way

| fault | fix |
|---|---|
| A daemon younger than the patrol's round outlived a crashed worker for good | The forker adopts orphans, and kills any child that is no worker |
| The patrol reaped a `pty.fork` child, so `waitpid` failed, and it never began for tools that use only `os.system` | The worker notes those starts too |
| A cancellation could miss a daemon that was in `exec`, where its environment reads as empty, or whose parent was dying | It searches before it cuts the tethers, and looks again. Found by reading, and not reproduced |
| A crash in `asyncio.to_thread` was blamed on whichever call had the loop | The slot shows whether threads are busy. Never trusting the loop would send each real crasher round many nodes |
| Stopped workers stalled their calls for 10.4 s, or for good if they were not shared | They are resumed after 1 s. Killing them sooner would throw work away |
| A call that blocked a shared worker did so on every node in turn, as the audit showed | It stays on the node that knows it |

## What is not covered

A hypervisor that hides the lost time defeats any lease, and TCP's timers stand still while a machine is suspended. A process that leaves
its group is covered by the patrol within 0.5 s, not at once. Effects already handed to another service need the fence number.

## Two things that are not settled

Under a freezer, a daemon that has only just left its process group has no alarm. Closing that gap means covering the group before `setsid` or `setpgid` returns.
A PID namespace does not help, since its processes die only when its first one has exited, after the thaw. A seccomp listener in the fuse could hold both calls until the alarm is set. It was not built:
a signal can then make `setpgid` fail with `EINTR` in any shell, and a process tree can have only one such listener, so ordinary tools would answer differently.

`test_a_paused_holder_is_dead_before_the_host_stops_waiting[every process]` once hung, and its output was not kept. It did not hang again with eight copies at a time on two cores.
A reading of the order in which the node, the forker and the reapers stop and kill each other found no state in which one waits for ever.
A second reading, which also took in the keeper and the test's own clean-up, found none either, and 900 more runs passed, eight at a time on three cores of a busy machine.

## The lease as built

All of a session's objects live on one sandbox, named by a binding in the ledger. The sandbox reads the binding
before it serves it, and holds a 3.5 s lease, which it renews every 0.4 s by reading its revocations.

| event | what happens | pause for the session |
|---|---|---|
| A drain or a planned move | running calls finish, the sandbox confirms that nothing is left, and objects are restored elsewhere | the restore |
| The sandbox is killed, paused or cut off | the host notices after 1.25 s, commits a revocation and waits 4 s | about 5.5 s and the restore |
| It reaches the ledger but not the host | it reads the revocation and stops that session's calls | the same |
| It reaches the hosts but not the ledger | its lease lapses, and its sessions move. If no sandbox has a lease, methods wait, and stateless tools still run | at most about 7 s and the restore, or until the link is back |
| The ledger has no majority | running calls carry on, and their results wait. After 3 s and the grace, every sandbox kills its stateful work | until the ledger is back; calls that were killed start again |

The **grace** is `lease_grace_s`, which `stoker init` sets to 30 s. For that long, a node that gets no answer from the ledger can renew its lease with the hosts.
It needs every host that it has heard from in about the last minute, so a node that is merely cut off loses its lease as usual.
In return, a host that has not heard from a lost sandbox in the last minute waits out the grace too before it moves that sandbox's objects. After every node has restarted at once, that takes 38 s in place of 4.

A stateful method's subprocess waits for its alarm before it runs. That makes a start take 9 to 14 ms in place
of about 1 ms, and the worker's loop waits for it. So one worker, even a shared one, starts about 100 processes a second.
Stateless tools do not wait.

When an object whose class has `restore` is dropped, its finalizers have up to 2 s to run. The node then removes its temporary folder, however large.

An alarm is a TCP socket that stays in `SYN-SENT`, connecting to itself on an address from `127.83.0.1` up. A node's alarms share one
port. Each adds about one SYN every 3 s to the machine's count of retransmissions. Where one cannot be made, as with no loopback
device, the node prints a warning and goes on without.

## Stress trials

Measured on Linux 7.3 with one to three shared AMD EPYC cores, as `python -m tests.sandbox.stress TRIAL`:

| trial | result |
|---|---|
| `freezes --count 96`: cgroup v1, while a method starts writers without a break | no write after any thaw |
| `freezes --count 48 --cgroup 2` | the same |
| `healthy --count 2000 --seconds 300` | none of the 2,000 groups was killed. Their alarms cost 4% of a core |
| `edge --count 30`: the node stalls until within 6 ms of the lease's end | 18 calls were lost, to be run again, and 12 went on. None saw its subprocess killed |
| `starts --count 500` | medians of 9 to 14 ms, whatever the worker's heap |
