# The figures of 0.6.0, and where its time goes

These runs were made for the release, on fresh VMs with 32 AMD EPYC cores and 128 GiB that ran nothing else of ours. Three VMs were used, so compare figures only within a table. The model servers and tools are stand-ins. [The manual](../docs/benchmarks.md) has the commands, and [the figures that these replace](figures-before-0.6.0.md) are kept.

## Where the time goes

Both runs are of `68621879`, by `benchmarks/versions.py --time`. The released source differs from it by one later fix, `58be228e`. The machines of this table are processes on one VM. A run could last only 15 minutes, so **the caches were not full, and the longest turns did not end.** Neither had a wrong answer, a wrong word or a violation.

- **`peak`, whole** (seed 6214) was valid. A burst of four times the load in its first 38 s filled it quickly, and its window was from 70 to 310 s. It overshot to 6,340 steps a second, where the steady load is 5,800.
- **`production` at 0.3** (seed 6201, no burst, a window from 240 to 440 s) **was invalid.** I chose that scale because a short run had been valid with 16% of its VM idle. This VM lost 13% of its cores to its hardware's other users, and text was 2.4 s late at p99. I should have left more room, and there was no time for a second run. So its column shows a machine that is short of CPU. [The whole size on many machines](last-runs-on-machines.md) is the valid table.

Each cell has the times for half, 90% and the last.

| Phase | The limit, and how it is counted | `peak` | `production`, 0.3 | Why the last were last |
|---|---|---|---|---|
| Opening the sessions | 6 and 1.7 s, at 7,000 keys a second | 6.5, 11.6, 12.9 s | 6.0, 9.2, 9.8 s | Not traced |
| Giving them histories | 35 s of prefill | | 36, 64, 73 s | Waiting for others, since the harness plays four for each server at once |
| A turn's planner has its request | About 10 ms, for one commit | 0.06, 0.12, 0.34 s | 0.14, 2.7, 7.6 s | In `production`, probably hosts that waited for a core |
| Its first call starts | The same | 0.09, 0.19, 1.2 s | 0.68, 4.6, 13 s | Probably that, and waiting for a prefill lane |
| Its first token is shown | 0.07 s if cached, and 0.5 s if not | | 1.1, 6.4, 15 s | The same |
| Its answer, over its floor | 1, which is 232 and 260 s at the median | 1.017, 1.024, 1.059 | 1.022, 1.052, 1.149 | Not traced for single turns. At p99 it was 1.034 of 1,075 turns, and 1.103 of 433 |

| Single requests: typical, and the slowest 1%, ms | The limit | `peak` | `production`, 0.3 |
|---|---|---|---|
| A token reaches its viewer | Under 1, for three hops | | 84, 2,369 |
| A step reaches its server | Under 1 | 10, 45 | 29, 1,616 |
| It waits in Stoker's queues | 0 | 0, 0 | 0, 258 |
| It waits in the engine's | 0 | 0, 647 | 0, 927 |
| Its result reaches its agent | About 2, for one replicated sync | 26, 95 | 44, 1,679 |

| The whole VM | Computing | Sending, and the kernel's other work | Waiting for disk | Stolen | Idle | MB/s sent, and written |
|---|---|---|---|---|---|---|
| `peak` | 43% | 8% | 1.7% | 0% | 47% | 318, 134 |
| `production`, 0.3 | 54% | 16% | 2.3% | 13% | 15% | 456, 38 |

| Role: cores, and main threads waiting for a core | `peak` | `production`, 0.3 |
|---|---|---|
| Hosts and their workers | 6.3, 0.0 | 6.7, 3.1 |
| Model nodes | 2.2, 0.0 | 4.2, 2.3 |
| Sandbox nodes | 2.5, 0.1 | 0.9, 0.3 |
| The ledger | 2.8, 0.5 | 1.9, 0.5 |
| Stand-ins and users | 2.1, 0.4 | 9.1, 1.8 |

In `peak`, 98.4% of all steps' time was warm service, 0.6% the engines' queues and 0.8% dispatch and commits. The slowest 1% of short steps lost 68% of their time in the engines' queues, 14% in Stoker's, 12% in prefill that a cache could have spared, and 7% in dispatch and commits. **So prefill decides the tail, and the hosts decide the room:** the busiest of the four took 0.91 of a core while half the VM was idle, waiting for the stand-ins' sleeps.

In `production`, 93% was warm service, and the slowest short steps lost 75% of their time in dispatch and commits. Eight threads were waiting for a core on average.

### The cores of `production` over `peak`'s

At a scale of 0.3, `peak` took 4.44 cores. It ran beside `production` with one agent of each session watched, which took 13.4, or **3.0 times** as many against an aim of 1.9. With every agent watched, the valid short run on another VM took 15.6. That is **3.5 times,** against 2.5, and **45 µs a token,** against 20. With [the limit of 9 µs a token](short-path-of-text.md#the-limit) it would take 6.7 cores, so it takes 2.3 times the limit.

Watching one agent shows 13% of the tokens, and saves only 2.2 cores. Every call is still streamed from its engine, so that a late viewer can join, and the model nodes and stand-ins cost nearly the same. The ratio also counts TLS, tools, waking, and 19 processes where `peak` has a few.

## `peak` in turn with the last release

All six runs were valid, with no violation.

| Seed | Version | Cores: all; hosts | Memory, GB: all; hosts | Overhead p50, p99, ms | Short steps | Stolen |
|---|---|---|---|---|---|---|
| 6211 | `7be8e360` | 11.1; 4.6 | 10.9; 4.7 | 28, 76 | 1.83 | 2% |
| 6211 | `68621879` | 12.9; 6.1 | 14.0; 7.3 | 42, 128 | 1.99 | 7% |
| 6212 | `7be8e360` | 10.9; 4.5 | 10.9; 4.7 | 28, 83 | 1.84 | 2% |
| 6212 | `68621879` | 12.8; 6.1 | 13.6; 7.2 | 30, 100 | 1.79 | 2% |
| 6213 | `7be8e360` | 9.1; 3.7 | 10.8; 4.6 | 21, 50 | 1.76 | 0% |
| 6213 | `68621879` | 12.0; 5.8 | 13.7; 7.4 | 23, 61 | 1.68 | 0% |

**`peak` is worse than in the last release.** Its hosts take 32 to 56% more CPU and 53 to 60% more memory, and the overhead's p99 is 21 to 68% longer. Short steps are the same. [The cost of `peak`](cost-of-peak.md) has the causes.

## Lost hosts

This is one run of `benchmarks/lost_hosts.py` on `68621879`. It was valid, 57 turns ended with right answers, and 44,533 replies were shown right. Seven steps ran twice. The waits leave out the gateway's clients.

| Fault | Longest wait, s | Waits over 0.3, 1 and 4 s | [On `ac0e0308`](standbys.md#under-production-mixed), s | Target |
|---|---|---|---|---|
| Killed | 1.9 | 105, 13, 0 | 1.1 | 0.5 |
| Silent for 3 s | **7.6** | 711, 542, 204 | 2.3 | 1 |
| Drained | 1.9, which began 6 s after the drain was undone | 18, 6, 0 | 0.49 | 0.3 |
| Deployed | 1.5 | 558, 509, 0, mostly objects' restores of 1 s | 1.4 | 0.3 |

**Every row is worse than before, and I did not trace why.** The waits of the silence outlasted it by over 5 s, and reached sessions of every kind. The earlier commit kept copies at any load, and here the busiest host took 0.73 of a core, and hosts counted 162 copies as lacking. That explains the kill, which matches the 1.8 s of the cold design, but that design took 2.3 s for a silence. The VM also waited 680 core-seconds for its hardware, at times that I do not know, and lost 4% of its cores in the window. So the 7.6 s may be a starved VM or a fault of ours.

To see whether the last changes to standbys had caused it, I repeated the kill and the silence twice beside `169f5a0b`, which lacks them. Each pair ran at once on one machine, with 15 cores each, and the second pair swapped cores. Other work shared some of the older commit's cores in the first pair's first minute. All four runs were valid.

| Longest wait, s, on seeds 6202 and 6203 | `169f5a0b` | The release |
|---|---|---|
| Killed | 4.0, 0.9 | 2.6, 0.6 |
| Silent for 3 s | 8.1, 6.5 | 3.4, 3.8 |
| Waits of over 4 s in the silence | 157, 112 | 0, 0 |

So those changes are not the cause, and a starved VM is not needed either: the older commit did the same on a quiet one. Every run of a silence since `ac0e0308` has outlasted the silence itself, and none comes near the target. Why a takeover is that slow is still not traced. The gateway's calls that the killed host was serving took up to 23 s to be made again.

## `production` in turn with the last release

The release is `7be8e360`, and the new commit `eed29207`. The scale is 0.08, because the release cannot carry much more. Both have its layout of ten hosts and eight model nodes, which is too many for the new code. No run had a violation.

| Seed | Version | Valid | Tokens a second | Cores: all; hosts; model nodes; ledger | Lag p50, p99, ms | Overhead p50, p99, ms | Short steps | Hosts' memory, GB | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| 6101 | Release | **no** | 69,000 | 16.6; 8.9; 5.4; 1.8 | 92, 257 | 65, 298 | 2.46 | 5.1 | 14% |
| 6101 | New | yes | 71,200 | 6.6; 3.1; 1.8; 1.3 | 40, 71 | 17, 47 | 2.12 | 10.3 | 0% |
| 6102 | Release | yes | 67,500 | 19.7; 10.9; 6.0; 2.4 | 44, 118 | 34, 144 | 2.63 | 4.7 | 1% |
| 6102 | New | yes | 68,100 | 6.4; 3.0; 1.7; 1.3 | 39, 70 | 16, 46 | 1.99 | 10.4 | 0% |
| 6103 | Release | yes | 65,900 | 19.9; 11.1; 6.0; 2.5 | 40, 147 | 31, 128 | 4.08 | 4.6 | 0% |
| 6103 | New | yes | 66,300 | 6.3; 3.0; 1.7; 1.3 | 40, 70 | 16, 47 | 2.00 | 10.2 | 0% |

**A step takes 3.1 times less CPU, and the hosts take 2.2 times the memory.** I did not trace the memory. Tenants' own workers and standbys' copies are both new.

On the same VM, one run at a scale of 0.3 (seed 6104, a window of 60 to 85 s after a burst) was valid. It took 15.6 cores and 19 GB for 1,793 steps and 248,000 tokens a second, with a lag of 179 ms and short steps of 2.34. The stand-ins and viewers took 10.2 more, and 16% of the VM was idle. No larger scale was tried.

## Each feature through each interface

The question was whether any new feature has a cost out of proportion on inputs that it was not tuned on. `benchmarks/features/times.py` first ran on one busy core, where only ratios mean anything, and then at full size on `7c06e0b3`, with seven clusters side by side on one disk.

**It found one square law.** `get_file` took 5.9 s for 25 MB and 0.19 s for 1 MB, while a tool saved the same bytes in 0.4 s. Its reading was quadratic, and the bytes left the jail as JSON escapes. Commits `425ed981` and `f071a6ac` mend both, and it now takes 1.4 s.

| Tree, ms | First save | Edit one file | Rewind it | Fork | From a template | Rewind all | List: Python, command |
|---|---|---|---|---|---|---|---|
| 3 files | 37 | 37 | 48 | 156 | 188 | 44 | 4, 838 |
| Up to 12,000 of Python's packages | 1,921 | 34 | 40 | 1,464 | 693 | 1,619 | 5, 551 |
| 5,000 in one folder | **8,540** | 38 | 45 | 517 | 508 | 556 | 23, 760 |
| 50,000 in one folder | 3,658 | 36 | 55 | 5,080 | 4,187 | 5,019 | 269, 1,268 |
| 2,000 at a depth of 150 | 328 | 37 | 48 | 365 | 331 | 301 | 8, 722 |
| 10,000 in 20,000 folders | 4,065 | 35 | 40 | 2,508 | 1,628 | 5,079 | 69, 857 |
| 5,000, each with a hard and a soft link | **22,346** | **5,918** | **5,842** | **17,813** | 1,695 | 1,672 | 73, 1,096 |
| One of 500 MB | 2,382 | 404 | 1,102 | 1,193 | 471 | 601 | 3, 409 |

The bold figures looked like a second square law, and **did not repeat.** Alone on one busy core, the 5,000 links took 884, 300, 297 and 1,784 ms, and 1,000 took 201, 101, 116 and 520. Another cluster was uploading gigabytes to the same disk, so I infer that they were waits for it. They were not timed again on a quiet machine.

These costs are linear, and remain:

| Cost | Measured |
|---|---|
| Every call of a workspace pays for each file with hard links | About 50 µs a linked pair, on the busy core |
| A fork pays for each file, however small | 100 µs |
| A tool's small `stoker.File`s | 364 ms for 100, against 43 for one |
| An upload, and a download | 60 and 100 MB/s, with three members on a shared disk |
| A rewind in a long chain of checkpoints | 34 ms at the third, and 196 ms at the 990th |
| A gateway request with an idempotency key | 2.3 to 2.9 times as long as a first one without, at 20 to 40 MB |
| A chat of 20,000 short messages through the gateway | 200 to 400 ms on a host that has not read it, and 24 ms on one that has |
| A `stoker` command's start | 0.4 to 0.9 s |

Two of my inputs were wrong. A chat of 40 MB parked its session, as its limit says. And a model that held 400 replies back until all had begun was taken for hung, so the script uses 120.

## Waking, and the gateway

The manual's table of wakings was taken with eight clusters side by side, on four cores each. Most rows are **up to 65% slower than [those of `205b1e1b`](figures-before-0.6.0.md#long-conversations),** which were from another machine, and four that met their targets now miss them. The two commits did not run in turn, so I cannot say whether the code or the machine is the cause. A plain chat of 20 MB that restarts stored 950 KB a turn over its five wakings, where the others stored 9 to 27 KB. I did not trace that. The chat of 10,000 turns was not built within my time limit, and nor was the gateway's third run with streams.

A streamed token through the gateway costs 14 to 15 µs on hosts, 11 to 12 on the model node, and 12 to 13 in the ledger. Without the ledger's part it would be 0.8 to 0.9 of `smg`'s, so even that would not reach 0.7.
