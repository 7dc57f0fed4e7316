# The whole of `peak` on one machine: the baseline against `faa0263`

40,000 sessions, 400 model servers and 250 sandboxes, on real processes at speed 1, with three etcd 3.4.16 members.
Six runs alternated between `baseline` (`521b953`) and `faa0263`, on a 32-core AMD EPYC VM that ran nothing else.
The stand-ins and the load generator shared it.

    stoker bench scenarios/peak.toml --set run.warmup_s=280 --set run.measure_s=60 --set run.drain_s=0 --out DIR

The window is short and early: about 5,700 steps a second and 73,000 pending futures, with most turns still under
way. So these runs measure the runtime's cost. They say nothing of slowdown, or of whether memory stays flat. All used
the scenario's own seed.

| run | 1 | 3 | 5 | 2 | 4 | 6 |
|---|---|---|---|---|---|---|
| code | baseline | baseline | baseline | `faa0263` | `faa0263` | `faa0263` |
| valid | **no** | **no** | yes | yes | yes | yes |
| CPU seconds that the VM waited for its host | 421 | 824 | 26 | **1,262** | 3 | 2 |
| overhead p50 / p99, ms | ? / 6,228 | | 108 / 713 | 80 / 397 | 32 / 102 | 36 / 116 |
| short steps p99 / p99 warm | | | 2.86 / 3.04 | 2.96 / 3.02 | 1.77 / 1.81 | 1.80 / 1.85 |
| steps a second | | | 5,611 | 5,676 | 5,685 | 5,684 |
| steps a CPU second | | | 513 | 720 | 798 | 753 |
| cores, runtime and ledger | | | 10.9 | 7.9 | 7.1 | 7.6 |
| of which hosts | | | 3.31 | 2.68 | 2.35 | 2.48 |
| ledger | | | 2.98 | 1.57 | 1.72 | 1.82 |
| model controllers | | | 2.99 | 1.97 | 1.67 | 1.79 |
| sandbox nodes and workers | | | 1.63 | 1.63 | 1.37 | 1.45 |
| global | | | 0.03 | 0.03 | 0.02 | 0.02 |
| memory, GB | 30.3 | 21.5 | 25.4 | 18.9 | 19.0 | 19.0 |
| of which anonymous | | | | 13.1 | 13.0 | 13.0 |
| hosts / ledger / model controllers, GB | 8.5 / 10.9 / 10.2 | 6.8 / 8.3 / 5.8 | 7.2 / 10.8 / 6.7 | 6.1 / 8.7 / 3.3 | 6.1 / 8.8 / 3.3 | 6.1 / 8.8 / 3.3 |
| longest pause of a host, ms | 985 | 323 | 161 | 342 | 63 | 77 |
| longest pause of another node, ms | 1,668 | 766 | 384 | 358 | 58 | 39 |
| longest stall, s | | | 4.75 | 1.55 | 1.33 | 1.12 |

The four valid runs had no wrong answer, no violation and no repeated run. The baseline does not report anonymous memory.

- **Two baseline runs crashed.** A node died of the policy's error about overlapping steps of one chat, which
  `simulation.md` lists. Both were starved of CPU by the VM's host. They ended early, and their remaining figures are
  not comparable. So the baseline has one usable run, and the gain has no range on that side.
- Run 2 was starved more than either and finished, with four times the overhead and `docs` steps at 3.4x.
- Against run 5, the two quiet runs have a sixth to a seventh of the overhead at p99, a third less CPU and a quarter
  less memory. The baseline ran six hosts and `faa0263` four, which is part of that.

| target | quiet runs | |
|---|---|---|
| overhead p99 at most 30 ms | 102 and 116 | **missed** |
| at most 6 cores | 7.1 and 7.6 | **missed** |
| at most 16 GB | 19.0, of which 5.6 is the ledger's mapped files | **missed**, unless only anonymous memory counts |
| no pause over 100 ms | 63 and 77 | met, but not in run 2 |
| short steps within 3x at p99 | 1.8 | met, but `p99_warm` was 3.02 in run 2 |
