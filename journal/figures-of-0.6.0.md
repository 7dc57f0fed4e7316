# The figures of 0.6.0, and where its time goes

These runs were made for the release, on fresh VMs with 32 AMD EPYC cores and 128 GiB that ran nothing else of ours. Three VMs were used, so compare figures only within a table. The model servers and tools are stand-ins. [The manual](../docs/benchmarks.md) has the commands, and [the figures that these replace](figures-before-0.6.0.md) are kept.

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
