# The audit of the promises

## Problem

The simulator and the fault tests were written beside the code, and share its client, its stand-ins and its assumptions.
`audit/` checks the same promises from outside, on real processes and real etcd. Its author, a model, wrote none of
`src/`. The list of promises, and the check for each, is in [audit/README.md](../audit/README.md).

## Choices

| Choice | Why |
|---|---|
| Every attempt returns `label#nonce` | With a deterministic tool, a lost result that is made again looks the same. Here one rule covers agents, dependants, prompts, object state, events and results: a label has one value |
| A namespace for each process, with `ip rule ... blackhole` on a router | Drops are silent and can be one-way. A proxy would acknowledge bytes that never arrive. Clients sit on the router, so they reach a host that believes it still owns a shard. Three findings needed that |
| Faults are a pure function of the seed | Machines need no channel between them, and one that loses power picks the list up again |
| One fixed minority takes all disk faults in a random run | It keeps the promises' own condition true with no judgement of when a member has recovered. A probe spoils each disk in turn |
| Users must finish *before* the last blackout | A restart would clear a stuck session and hide it |
| A cancellation seen while `replaying` is ignored | An agent that is put aside is told the same thing. A real one still shows in what follows from it |
| Racers try each request once, at any host, without waiting for the last reply | A client that retries hides a wrong refusal, and repairs a close that never committed. The first audit's session clients all retried, so it could not see that kind |
| Each reply is read as a least and a most of (turns, events, ended) | A session only moves forward, so comparing pairs of replies does the work of a linearizability search. A 409 says "ended", a 404 or 429 "not open", a 400 which type the agent awaited |
| `deposed` kills each host that it has cut off | One that comes back doubles the others' patience, and the takeover then falls outside the 2 s in which the old owner still answers |
| `--hurried` lowers thresholds in a copy of the product | A shard folds after 20 to 60 s with one owner, which a storm seldom allows. Paced commits and batched results need more load than an audit has |
| Real drift by `adjtimex`, with the record on the raw clock | It moves the monotonic clock, the kernel's timers and etcd too, which patching Python would not |

## Can it fail?

`tests/audit` forges a real record once for each of the 29 checks. Each safeguard below was also taken out of a copy of
the product (`--without`), and run once. The last three rows are from 0.2.0, and the rest from 0.1.0:

| Removed | Caught by |
|---|---|
| The guards on a host's commits | `each_message_once`, `never_back_in_time`, `right_ending`, `idempotent_chats`, `all_finish` |
| Remembering message ids | `each_message_once` |
| Waiting out a lease | `one_holder`, but once in 70 s. The `sandboxes` profile now holds objects for longer |
| Discarding a failed call's state | `right_state`, `one_value`, `real_value` |
| Trimming a remembered chat to the request's base | `same_prompt`, `one_value` |
| The tenant check | `tenants_apart` |
| The supervisor's wait | **Not by a random run of 70 s.** The probe `forgetful_majority` caught it at its first try, as a lost session |
| The commit before an acknowledgement | `replies_agree` (11), `right_ending`, `each_message_once`. Without racers, only `right_ending` had caught it |
| The commit before a refusal | `replies_agree` (13, among them a 409 for an end that never committed), `expected_replies`, `each_message_once`, `all_finish` |
| The commit before a short poll's answer | `replies_agree`, but once in 70 s |

So a clean random run says little about a rare ordering of disk faults. The probes carry that claim.

## What broke before 0.1.0

| # | Found on | Fault | Outcome |
|---|---|---|---|
| 1 | `ef35d66`, 3 of 4 runs | A list said `complete` and lacked up to 12 sessions while shards moved | Fixed in `a2a1b10` |
| 2 | `ef35d66` | A deposed host answered a short poll with an older state than the client had already seen | Fixed in `a265ef5` |
| 3 | `ef35d66`, several machines | **Promise 3.** After a cgroup freezer thawed a machine, the old holder's method ran on, 1.1 s after the new holder had begun. The kill was a chain that needed a frozen process to exit. SIGSTOP never showed it | Fixed for a method's own thread. Its subprocesses can still run for some milliseconds, which is now a stated limit |
| 4 | `a2a1b10` | **Promise 5.** A host cut off from one whole pool kept its shards, and its sessions stalled until the cut healed | Fixed in `d2f20a1` |
| 5 | `a2a1b10` | Sessions in a stalled shared worker waited without end, though their node was up | The worker is killed after 10 s. A stop of the process that forks workers is still unbounded, and the probe no longer includes it |
| 6 | `a2a1b10` | An ended session outlived `retention_s` for as long as anyone read it | Fixed in `999558e` |
| 7 | `260cbeb` | **Promise 5's 3x.** 80 users arrived at once on 9 sandbox slots, and all were admitted. With no faults, short steps ran at a median of 4.2x and a p99 of 30x | Half fixed: no second wave is admitted. The first still is, and that is now a stated limit |
| 8 | `f2cfe7c` | A host that had lost the ledger left its streams open and silent | Fixed |
| 9 | `2ea9e0f`, twice of two | **Promise 5.** After a 70 s cut of every link, sessions with a model request in flight stayed stuck, for over 32 s in one run. The request sat on its old connection, and no host had been able to recall it | Fixed: a controller gives up a down engine's requests (`cfe512a`), and engine sockets have keepalives |

No run lost or changed a value, started a step early, or sent a wrong prompt or state. Most findings came from probes and
from checks on clients' replies, and not from the checks on futures that the simulator already had. Between the first
pass and the last, 32 random runs on `999558e` (164,000 futures) found nothing.

The last pass on `d358935` was 17 runs and 27 probes, and missed only the 3x in a crowd (p99 40x). A reading then found a
wrong answer that it could not see: a cut-off host said "has ended" of a close that never committed (`8cbda85`).

Faults of the audit itself:

- Nodes shared the runner's process group. In two runs the paused nodes, the mock among them, got SIGHUP from outside at
  the same instant, and `no_node_exits` reported it. Each node now has its own session.
- The first probe of single faults sometimes hit an instance that no session used. One run's five freezes hit no running
  method, hence the `holders` profile.
- In the last pass `full_disks` raced etcd for the last blocks and failed in its own filler, and `drains` could not have
  seen a drained model node being used. Both were mended and run again.

## What broke on the way to 0.2.0

Before running anything, the auditor read every reply of the API for the kind that the first audit had missed. Then the
racers were written, and run on the released code to show that they see it. Each change to a hot path was read as it landed.

| # | Found on | Fault | Outcome |
|---|---|---|---|
| 10 | 0.1.0, by reading, then in 6 runs | A host that had just lost a shard showed an old timeline, list or short poll, and gave 400, 413 or 429 from its old state. Runs showed the timeline, the list and the 400, some over 4 s stale | Fixed in `ad911a7`: every reply and refusal waits for a commit made after its request |
| 11 | 0.1.0, by reading | An expired session got 404 before its deletion had committed, so it could come back | Fixed in `d78bcdc`. No run of the audit reproduces it |
| 12 | `1e8a26b`, five machines | A sandbox node exited when its first worker was killed while loading | Fixed in `1bcbb71` |
| 13 | `c28e2a8` and after, 3 of 3 | **Promise 5.** With etcd 3.5.16, the new default, nothing committed for 36 s after a 70 s cut healed. `ss` showed Raft's streams still open and in TCP's backoff; 3.4 closes them. A member that had been cut off could not vote either, so losing another stopped the ledger and lapsed every lease | Fixed in `0ca7ec0`. The new probe `needed_after_a_cut` stalls for over 8 s without the fix, 3 of 3, and 0.2 to 1.1 s with it |
| 14 | `c28e2a8`, 3 of 5 on two cores | A node that refused its configuration also logged a traceback | Fixed in `57d173a`; 0 of 4 after |
| 15 | `98a9629`, 1 of 2 | `stoker ledger members` said "running" of an etcd that was about to exit on a corrupt log. The probe went on to spoil the next disk, as an operator would, and the ledger rightly refused to start | Fixed in `c1ae464`: it says "starting" until etcd answers |

Random runs on etcd 3.5.16 all passed while fault 13 was there. Their cuts are short or single, and `all_finish` allows
90 s. So a random run shows that sessions finish, and only the probes show how soon. The first guess at its cause, Stoker's own
connection to etcd, was wrong, though it showed a real gap there (`60fa34f`).

**Still broken, against the design's wording.** The docs state these limits.

| Promise | Case | Measured |
|---|---|---|
| 5, the 3x | `waking`: 80 admitted, idle sessions wake at once on 9 slots | Missed in 3 of 3 runs: 11 to 14% of short steps are late, median 1.1x, p99 104 to 152x. Turns wait whole before their first step |
| 5, the 3x | `crowd`: 80 new sessions come at once to 9 slots | Held in 5 of 8 runs, and missed at 7.5x, 10.9x and 48.5x. Pooled, 58 of 2,391 are late, and the median is near 1.1x; 0.1.0 had a median of 4x. In the miss that was traced, steps waited 1 to 7 s with 7 to 9 slots busy. The first two runs held, and the auditor called it fixed too soon |
| 3 | A machine is frozen for longer than the lease, and thawed | A method's subprocess wrote once at the instant of the thaw, 1.6 s after the new holder began. No method's own thread acted |

### Runs before the last pass

All checks held unless the row says otherwise. `h` marks `--hurried`.

| Commit | Profile and seed |
|---|---|
| 0.1.0 | `storm` 951549905; `clocks` 667752316; `upgrade` to itself 343946220; `deposed` 595689019, **10 stale replies** |
| `ad911a7` | `marathon` h 173585132; `upgrade` 77109520 |
| `941f355` | `deposed` 284077633; `ledger` 894159788; `rolling` 590510220; `tangle` 413859479, 982053900; `storm` h 277025442; `bulk` h 905823793 |
| `1e8a26b`, five machines | `storm` 309486966, **fault 12**; `holders` 109460083 |
| `2b9c4d2` | `ledger` 382304483; `rolling` 144521971; `marathon` h 783849157; `upgrade` 446353830, **a stale 400 from 0.1.0** |
| `a28da6e` | `storm` h 286664199; `staged` 520596939; `crowd` 567993264; `deposed` h 29683607; `rolling` 481846789; `sandboxes` 345522112; `overload` 425334026 |
| `826a72d` | `marathon` h 456089129; `deposed` h 435021813; `storm` h 333745661; `waking` 954077452, **p99 124x** |
| `0ca7ec0`'s fix, before its commit | `ledger` 273014937 |
| `42f3c5f` | `storm` h 927791563; `marathon` h 931971061; `deposed` 71274396; `tangle` 154851487, 918367625; `ledger --members 5` 60078614 |

In that last run nothing committed for 118 s: a majority had been killed, and one member stayed cut off, so the rest waited
for it as the docs say. The simulator passed 1,700 fresh seeds.

Three probes failed on two-core machines for want of room, and held when they had it. `idle_sessions` saw a timer 22.5 s late
across a restart that took 23 s. `one_machine_commands` shared its cores with two other clusters. `full_disks` needs 6 GB of
memory, and was stopped.

## The last pass

It was run on `98a9629`, and again on `42e1253`, which differs by fault 15's fix and one line of the benchmark. Seeds were
fresh, etcd was 3.5.16, and the machines were busy. Runs last 100 to 130 s unless the row gives a time. All 29 checks held
where the seed has no note. **No run lost or changed a value, started a step early, or sent a wrong prompt or state.**

| Run | On `98a9629` | On `42e1253` |
|---|---|---|
| Five machines, `storm`, 170 s | 196918409 | 541268842 (a) |
| Five machines, `holders`, with 3 partitions and 2 freezes | 975174151 (b) | |
| `storm`; `--hurried`; `--ledgers 2` | 193692848; 783670007; 944413635 | none; 126807291; 422795396 |
| `storm` on etcd 3.4.16 | 253299656 | |
| `ledger`; `--members 5` | 257889924; 695701774 | 198926539; 600361040 |
| `hosts`; `sandboxes`; `deploy` | 954218753; 372080080; 17913705 | 471897221; 139864200; 909921524 |
| `deposed`; `--hurried --ledgers 2` | 937613551; 634355310 | 688816336; 419862445 |
| `marathon --shards 8`: `--hurried`; 260 s | 182197490; 332417843 | 628012914; none |
| `bulk --hurried`; `clocks`; `overload` | 572202970; 730782122; 849594908 | 560852325; 141844769; 577102955 |
| `tangle`, 25 s | 775939966, 195379815, 269776696 | 365507585, 886664102 |
| `quiet`; `holders`, 30 s | 102990979; 402353636 | 673438316; 608307936 |
| From 0.1.0 on etcd 3.4.16: `staged`, 150 s | 463723299 | 341223782 |
| `upgrade`, 190 s; `rolling` | 99298458 (c); 217756449 (c) | 760798039 (c); 81290149 (c) |
| `crowd --users 80`, 60 s | 586528801 | 449955113, 627997622, 35752650, 219419913 (d), 336695121 (d), 401167614 (d, e) |
| `waking --users 80` | 159363995 (d) | 748045723 (d) |
| The 29 probes, and a restore of 0.1.0's backup | All held but for fault 15 | All held but for (f) |
| `python -m tests.sim.campaign` (simulated) | 4,000 seeds, no failure | 3,000 seeds, no failure |

The five-machine storms added four partitions, power cuts of one server and of all four, a minute of delay, loss,
repeats and reordering on one machine, a slow disk, and clocks that ran 4.5% fast on two machines and 4.5% slow on two.

| | What fired |
|---|---|
| a | `real_value`, 9 times at `--skew 0.15`. Every value had been made. The auditor had reset the machines' clocks by hand, and the record shows fixed offsets of up to 0.25 s between them. All checks hold at `--skew 0.3` |
| b | `one_holder`: the frozen subprocess above |
| c | `replies_agree`, 1 to 3 times, each before any host had been upgraded. That is fault 10, in 0.1.0. Its data opened whole |
| d | `short_steps_on_time`: the missed 3x above |
| e | `all_finish`: the last user left the door at 132 s, and was still making progress at the limit of 150 s |
| f | `retries` counted 3 attempts for `retries=1`. On two cores a starved host was deposed between them, and a takeover starts the count again |

The 3x is judged only in `crowd` and `waking`. Under a storm's overlapping faults the p99 was 2.4 to 63x, counting time with no
majority. One `quiet` run on two cores had 6.5x.

The longest turn during one fault of 20 s (`python -m audit probe FOLDER single_faults`, once on each commit, on two cores).
It includes a turn of 0.2 s, and clients that try hosts at random with a 0.7 s limit. The probe allows 15 s, so it does not
confirm the docs' simulated pauses, and several of these exceed them.

| Fault | s |
|---|---|
| A host is killed; paused; not heard | 1.5 to 1.6; 4.1 and 9.5; 1.8 |
| A host loses the ledger; the sandboxes; the model nodes; the other hosts | 1.7 to 2.4; 3.8 to 6.5; 2.7 to 2.9; 1.8 to 2.7 |
| A sandbox is killed, paused or cut off, for stateful sessions | 5.2 to 5.6 |
| A sandbox's workers are paused | 10.4 to 10.5 |
| A model node is killed, paused or not heard | 1.4 to 2.8 |
| An engine is killed; paused or not heard | 0.3 to 0.4; 6.2 to 6.3 |
| A ledger member is killed, paused or not heard | 0.2 to 1.1 |
| Each member in turn loses only its peers | 0.2 to 1.5. It was up to 9.4 in 0.1.0 |
| Both global controllers are killed | 0.3 |
| After every link was cut for 70 s | 1.3 and 2.6 from the heal |

The paused host's 9.5 s was not traced.

## Still untested

- Scale: runs had at most 80 users, 3 hosts and 5 instances. The audit did not measure the 3x on a large fleet.
- A hypervisor's freeze, and clock rates that differ by over 10%.
- Real engines. The mock has no cache, so promise 4 was checked as "the request never varies". Nothing crashes it, so
  `CrashesEngine` was not reached.
- The session commands, the page, metrics and traces, the blocking client, and the spans of a timeline.
- etcd 3.6 and 3.7; etcd 3.5 where `pidfd_getfd` is forbidden, which keeps fault 13; going back to 0.1.0.
- Renewing certificates, and adding a node to a running cluster.
- Expiry, backups and full disks during overlapping faults; the ledger's hard quota; fairness among tenants at the door.
- A stopped forker process, and running as a plain user.
