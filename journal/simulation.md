# Simulating the whole cluster, and the bugs that it found

## The problem

The faults that break a system like this are coincidences: a commit that lands after its sender gave up, a pause in
the middle of a takeover. Real processes meet one an hour and never the same one twice. `--sim` also has to play
an hour of a large scenario in minutes.

## Decisions

**Simulate the event loop, not just the cores.** The design has synchronous cores that a simulator could drive
directly, which would be faster. It would leave out the shells, and a second driver of each core would drift from the
first. So `sim/` is an asyncio loop, a network and a ledger, and runs the production `Host`, `InstanceNode`,
`GlobalNode` and client unchanged. This paid: most of the bugs below are in shells.

**A process is a context variable.** Every task and timer inherits its process. A pause sets a process's callbacks
aside, with the clock running on. A kill cancels its tasks and lets them unwind, with its timers dropped and its
network and ledger refusing it. Dropping the callbacks instead would leave the `finally` blocks to run whenever the
garbage collector chose, which no seed can repeat.

**The ledger is a model.** It is linearizable, stalls for an election, and lets a write that timed out land on time,
up to 8 s late, or never. Raft is not simulated: etcd's own failures are tested on etcd.

**Every run of a body gives a new value.** The benchmark's stand-ins are deterministic, so a future that resolved
twice would give the same value twice and pass. The trials therefore have their own app and checkers. Their model
adds a serial number to the stand-in's reply, as sampling would.

**A policy of pure chance runs two trials in three.** A sensible policy seldom moves a step or rebinds a session, and
the promises must hold under any policy.

**Each seed turns different knobs.** It picks a subset of the faults, a latency, and whether folding, eviction and the
cutting of records happen every few seconds or bytes. With production values a trial would almost never fold.

## What it found

| bug | how often | cause |
|---|---|---|
| A step hangs | 1 in 200 | The `Run` that was to replace a failed attempt was lost. The host ignored the old failure as stale, while the controller kept claiming the key. A failure now claims nothing |
| A drain or its undoing is refused or ignored | 1 in 7 | A host judged it by a cached membership, and a write that timed out could land after its undoing |
| A stateful session hangs | 1 in 600 | A sandbox's `Released` went to an owner that had since lost the shard. The new owner kept sending calls to a dead fence |
| A host's shards stop for good | 1 in 50 | Its beats landed but their answers did not, so it looked alive and served nothing. An unanswered beat now repeats its value |
| A client is blind for 36 s | 1 in 50 | A long poll forwarded between two hosts was lost, and nothing chased it |
| A node crashes | 1 in 70 | The policy assumed that a chat only grows, but a cancelled step can overlap a shorter one |
| A host crashes, or could replay a journal with a hole | 1 in 500 | It was deposed in mid-recovery, and read on while the new owner folded |
| A session parks, or a call fails, in a rolling deploy | 1 in 1,700 | A node with the old code stalled for a second, so a session began on the new code without it |
| Two holders | 1 in 5,000 | The lease timer, brought forward for revoked work, was not set again once that work had died. Real workers had the kernel's timer behind it |
| A step moves for ever | once | See `migration.md` |
| Two holders | 1 in 10,000 | A pause fell between the start of a call and its first instruction. The simulator's runner had no model of the kernel's timer, and now has |

No run has shown two values, a lost value, an early start or a wrong answer. The fence and the lease had been argued
through before they were written. Recovery from a lost *reply* had not, and that is most of the table.

## What made the difference

The first 1,500 seeds, with sub-millisecond latency and every fault healed at the end, found the first three rows. More
seeds of that kind would have found little. Changing the trial found the rest:

- **Slow weather.** With commits of up to 160 ms, a fault at a random moment falls inside a commit or a recovery often.
  At 2 ms it almost never does.
- **Leaving something broken.** Healing everything hides each bug whose cure is "wait until it is over".
- **A new kind of fault or check.** Deploys, and the rule that a fault may never *fail* a call, found their bug in the first run.

## Wrong guesses

- The very first run reported `two_values` in 50 seeds of 60. An agent that its host abandons unwinds as if cancelled,
  so its code sees a cancellation that is in no journal. Python runs `finally` blocks whatever we do, and the calls made
  there go nowhere, so the checker now ignores a cancellation seen with `replaying` set, and `docs/promises.md` states it.
- A controller that trusts its remembered chat without the digest was expected to be an easy mutation to catch. It took
  over 100 s of seeds, because the same controller must finish a step twice. Named tests hold that case instead.
- Acknowledging before the commit was expected to show as `lost_value`. It shows as `two_values`, in a third of seeds:
  the step runs again and gives another value long before anyone misses the first.
- A seed was thought to be the whole input. One failure would not repeat in another checkout: stored tracebacks hold file
  paths, which changed the size of a record and so where it was cut. Trials now store no paths.

## Figures

| seeds | code | failures |
|---|---|---|
| 0 to 4,999 | `a4a91c4` | 4: three in deploys, and the lease timer |
| from 0, stopped part-way | `f636134` | 1: the step that moved for ever |
| 10,000 to 19,999 | `548a529` | 1: the missing model of the kernel's timer |
| 20,000 to 29,999 | `522b173` | none |
| 30,000 to 31,999 | `0088c67` | none |

    python -m tests.sim.campaign --first 10000 --count 10000 --jobs 8

A trial costs about 0.6 s of CPU, and 10,000 take 13 minutes on an 8-core AMD EPYC VM. A change to any node changes
what a seed does, so a seed names a failure only together with its commit. [fast-simulator.md](fast-simulator.md) has what a simulated step
and an idle cluster cost.

## The pauses and the mutations

These details were in the manual, and moved here when it was shortened for release 0.5.0. The pauses are the protocol's own waits on a virtual clock, over 20 runs each of an earlier release.

| Fault | Simulated pause, s | Tested limit, s |
|---|---|---|
| A host is killed | 0.8 to 1.2 | 2 |
| A host is paused or cut off | 0.8 to 1.5 | 3 |
| The ledger's leader is killed, with an election of 0.7 to 1.3 s | 1.0 to 1.3 | 2 |
| A sandbox is lost: stateless steps | 1.1 to 1.4 | 2 |
| A sandbox is lost: stateful sessions | 4.1 to 5.4 | 7 |
| A host and a sandbox are cut off together with the ledger's leader: stateless steps | 2.1 to 3.1 | 4 |
| A ledger follower, or every global controller, is lost | none | 0.05 |

| Safeguard removed | Caught as |
|---|---|
| The fence on a deposed host's commits | `two_values` |
| Committing before acknowledging | `two_values` |
| Folding the log before trimming it | `lost_value` |
| Remembering message ids | `double_delivery` |
| Waiting for a dependency | `early_start` |
| Waiting out a revoked lease | `two_holders` |
| Discarding a failed or cancelled call's state | `wrong_state` |
| Naming a cache block by its text | `wrong_answer` |

`sim/test_late_copies.py` does the same for four safeguards against late copies.
