# The audit of the promises

## Problem

The simulator and the fault tests were written beside the code, and share its client, its stand-ins and its assumptions.
`audit/` checks the same promises from outside, on real processes and etcd 3.4.16. Its author, a model, wrote none of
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

## Can it fail?

`tests/audit` forges a real record once for each of the 25 checks. Each safeguard below was also taken out of a copy of
the product (`--without`), and run once:

| Removed | Caught by |
|---|---|
| The guards on a host's commits | `each_message_once`, `never_back_in_time`, `right_ending`, `idempotent_chats`, `all_finish` |
| The commit before an acknowledgement | `right_ending` only: no acknowledged message happened to be lost in 70 s |
| Remembering message ids | `each_message_once` |
| Waiting out a lease | `one_holder`, but once in 70 s. The `sandboxes` profile now holds objects for longer |
| Discarding a failed call's state | `right_state`, `one_value`, `real_value` |
| Trimming a remembered chat to the request's base | `same_prompt`, `one_value` |
| The tenant check | `tenants_apart` |
| The supervisor's wait | **Not by a random run of 70 s.** The probe `forgetful_majority` caught it at its first try, as a lost session |

So a clean random run says little about a rare ordering of disk faults. The probes carry that claim.

## What broke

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

Faults of the audit itself:

- Nodes shared the runner's process group. In two runs the paused nodes, the mock among them, got SIGHUP from outside at
  the same instant, and `no_node_exits` reported it. Each node now has its own session.
- The first probe of single faults sometimes hit an instance that no session used. One run's five freezes hit no running
  method, hence the `holders` profile.
- In the last pass `full_disks` raced etcd for the last blocks and failed in its own filler, and `drains` could not have
  seen a drained model node being used. Both were mended and run again.

## The last pass, on `d358935`

Every seed was fresh, and every run is listed. All 25 checks held in each. The machines were busy.

| Machines | Profile | Seconds | Seed | Futures |
|---|---|---|---|---|
| 5 | `storm`, with 5 partitions and 3 power cuts, one of all four servers | 170 | 349639937 | 13,600 |
| 5 | `holders`, with a partition and 5 cgroup freezes, which caught 35 running methods, 6 in a subprocess | 110 | 89024909 | 7,128 |
| 1 | `storm` | 130 | 39532639 | 4,160 |
| 1 | `storm --ledgers 2` | 130 | 58473493 | 2,419 |
| 1 | `ledger` | 130 | 938816290 | 1,674 |
| 1 | `ledger --members 5` | 130; 100 | 659727099; 806880656 | 4,544; 8,832 |
| 1 | `hosts` | 130; 260 | 480419033; 811675272 | 8,379; 16,643 |
| 1 | `sandboxes` | 130 | 539392257 | 2,955 |
| 1 | `deploy` | 130 | 750341069 | 2,922 |
| 1 | `bulk` | 130 | 802064100 | 2,028 |
| 1 | `clocks` | 130 | 548647663 | 3,272 |
| 1 | `overload` | 130 | 740387605 | 4,996 |
| 1 | `tangle` | 25; 25 | 169039996; 602673028 | 2,654; 2,725 |
| 1 | `crowd --users 80` | 60 | 649910421 | 5,536 |

All 27 probes held. **The 3x of promise 5 is still missed in the `crowd` run**: median 4.0x, p99 40x. The docs now put
that case outside the promise; the design did not. Under the overlapping faults of the five-machine storm the p99 was 14x.

The longest turn during one fault of 20 s (`python -m audit probe FOLDER single_faults`, one run). It includes a turn of
0.2 s, and clients that try hosts at random with a 0.7 s limit. The probe allows 15 s, so it does not confirm the docs'
simulated pauses, and several of these exceed them.

| Fault | s |
|---|---|
| A host is killed; paused; not heard | 1.2; 4.8; 2.3 |
| A host loses the ledger; the sandboxes; the model nodes; the other hosts | 2.4; 4.0; 2.3; 8.9 |
| A sandbox is killed, paused or cut off, for stateful sessions | 5.2 to 5.5 |
| A sandbox's workers are paused | 9.9 |
| A model node is killed, paused or not heard | 1.3 to 2.5 |
| An engine is killed; paused or not heard | 0.3; 6.6 to 7.0 |
| A ledger member is killed, paused or not heard | 0.2 to 0.8. In an earlier run at a load average of 90, up to 5.6 |
| Each member in turn loses only its peers | 0.8, 9.4 and 7.2. The cause of the long two was not traced |
| Both global controllers are killed | 0.3 |
| After every link was cut for 70 s | 1.1 from the heal |

## Still untested

- Scale: runs had at most 80 users, 3 hosts and 5 instances. The 3x figure was not measured on a large fleet.
- Delay, reordering and partial loss of packets (the kernel had no `netem`), and slow disks.
- Clocks that run at different rates, and a hypervisor's freeze. Only wall-clock offsets of up to 8 s were tried.
- Real engines. The mock has no cache, so promise 4 was checked as "the request never varies".
- The Python client, the session commands, the page, metrics and traces, and the content of provisional tokens.
- Upgrades of Stoker or etcd, etcd other than 3.4.16, renewing certificates, and adding a node to a running cluster.
- Expiry, backups and full disks during overlapping faults; the ledger's hard quota; fairness among tenants at the door.
- A stopped forker process, which is known to stall its sandbox's calls. The audit has not been run as a plain user.

## After the last pass

A last reading of the host found one more fault. A host cut off from the ledger answered a `send` with "has ended" when it had only proposed the
close, which then never committed. The send now waits for that commit; `tests/host/test_cut_off.py` holds it. With that fix and a small tidying, one
further run (`python -m audit run DIR`, profile `storm`, seed 218235090, 5,858 futures, beside the test suite) held all 25 checks. Its short steps were at
19.4x at p99, through 86 faults. The probes and the runs on several machines were not repeated.
