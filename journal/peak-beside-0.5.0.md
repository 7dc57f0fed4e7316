# What the fixes since 0.5.0 cost at peak load

The fixes added checks to most steps, and earlier fixes had once broken `peak` unnoticed. So the whole of it was played on release 0.5.0 (`68418f47`) and on `0a25f147` in turn, three times each, with [the manual's command of that time](figures-before-0.6.0.md#peak-load). The machine was a fresh VM with 32 AMD EPYC cores that ran nothing else. The model servers and tools are stand-ins.

| Run | Version | Steps a second | Short steps | Longest stall, s | Overhead, p99, ms | Steps a CPU-second | Cores | Memory, GB | Right answers | The VM's wait for CPU, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 5,577 | 8.75 | 5.31 | 2,367 | 460 | 12.1 | 16.7 | 444 of 444 | 1,898 |
| 2 | fixed | 5,825 | 2.06 | 1.95 | 147 | 463 | 12.6 | 16.0 | 521 of 521 | 390 |
| 3 | 0.5.0 | 5,831 | 1.73 | 1.80 | 75 | 542 | 10.8 | 15.5 | 526 of 526 | 3 |
| 4 | fixed | 5,828 | 1.79 | 1.44 | 86 | 494 | 11.8 | 15.8 | 529 of 529 | 5 |
| 5 | 0.5.0 | 5,827 | 1.83 | 1.55 | 134 | 529 | 11.0 | 15.5 | 527 of 527 | 4 |
| 6 | fixed | 5,833 | 1.77 | 2.38 | 81 | 506 | 11.5 | 15.6 | 528 of 528 | 23 |

**The cost is about 7% more CPU for a step.** The medians are 529 and 494 steps a CPU-second, and the two undisturbed pairs differ by 9% and 4%. Most of the extra is in the hosts and the sandboxes. Throughput and short steps did not change. Three pairs cannot give the cost more exactly, and it was not traced to single fixes.

**The first pair shows the VM more than Stoker.** Other machines on its host took its CPU, and five times as much during 0.5.0's run. That run's 8.75 is therefore no gain of the fixes. The run after it missed the target of 2 as well.

One more run, of `3e67b774` on another such VM, gave 5,839 steps a second, short steps of 1.72 and 551 steps a CPU-second. So two VMs can differ by more than the two versions do.

Release 0.5.0 had been published with 5,836 steps a second, short steps of 1.70 and 561 steps a CPU-second, from `7e7857a5`. The one run of its own source, `f991005a`, was on a VM where each step cost a fifth more CPU. Each host then used a whole core, and the run gave 5,306 steps a second and short steps of 12.2. The hosts have little slack, and the fixes have used some of it.
