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

Faults of the audit itself: nodes shared the runner's process group, so in two runs paused nodes got SIGHUP from outside,
which `no_node_exits` reported. The first probe of single faults sometimes hit an instance that no session used.
