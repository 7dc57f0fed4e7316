# Figures of earlier releases

The manual gives each current figure once. These lines compared it with earlier runs, and stood in docs/benchmarks.md until they were cut.

```
| `peak`, 40,000 sessions, commit `7f22cbf` | 9375 to 9379 | 1.05, 1.04, 1.04, 1.05, 1.03 | 2.82, 2.30, 2.53, 2.61, 2.27 warm | these runs use nearly all of the VM. Release 0.3.0, just before on the same VMs: 1.03 to 1.05, and 2.71, 2.05, 2.29, 2.12, 2.61 | 1.1 and 3: met. No worse than 0.3.0: **missed** on four VMs of five |
| `head-of-line`, scale 0.04, a drain of 1,100 s, on a shared VM | 8834 | **1.26** | 1.77 | release 0.2.0: 1.27 on this seed, and 1.08 on seed 101 | 1.25 and 3: **missed** |
**Capacity is 45,000 sessions**, on all three seeds. Release 0.2.0 passed 46,000 on two seeds of three.
| 101, on release 0.2.0 | 1.10 / 2.60 | 0.977 | 1.14 / 4.14 | 0.959 |
The first column is one run of its full length on a 32-core VM: `stoker bench peak --seed 29162 --set run.drain_s=600`. All 45,084 answers were right. The short drain left 674 turns
unfinished, which count with the time that they had reached. The others are three runs each of an early 60 s window: `stoker bench peak --seed 6075 --set run.warmup_s=270 --set run.measure_s=60 --set run.drain_s=0`.
The second and third columns alternated on one VM. The baseline ran on another, with seed 42, a warm-up of 260 s and etcd 3.4.16.
| | full length | early window, `95520dc` | the same, release 0.2.0 | the baseline, early window | target |
|---|---|---|---|---|---|
| slowdown p99 | 1.02 | | | | 1.1 |
| short steps | 1.93 warm | 1.6 | 1.6 | 2.1 to 2.8 | 3 |
| overhead p50, ms | 22 | 18 to 20 | 17 to 19 | 56 to 75 | |
| overhead p99, ms | 56 | 36 to 44 | 33 to 40 | 359 to 698 | 30 |
| cores, runtime and ledger | 9.0 | 5.8 to 6.3 | 5.6 to 5.9 | 9.9 to 10.2 | 6 |
| resident memory, GB | 25.5 | 15 | 15 | 25 | 16 |
On eleven such VMs an earlier commit missed, with an overhead of 259 ms and a pause of 209 ms.

(`taskset -c 0-7 python benchmarks/takeover.py --settle-s 10`, commit `29f4aa2`, three runs alternating with 0.2.0; its agents spin to cost what `peak`'s do):
| | now | release 0.2.0 |
|---|---|---|
| a working session's pause, mean | 6.9 (6.3 to 7.8) | 17.1 |
| the longest | 19.9 (18.3 to 20.5) | 21.1 |
| a message to an idle session, mean | 1.4 (1.2 to 1.5) | 18.1 |
| a survivor's wait between steps meanwhile, mean | 0.24 | 0.13 |
A turn lasts minutes, so the slowdowns mix the faults. Release 0.1.0 ran the same faults on 50 VMs with no wrong answer, but its load
generator fell behind, so that run's times are not valid.
```

## A step in `peak`, format 2 against 0.3.0

`stoker bench peak --scale 0.1 --speed 3 --seed 9412 --set run.warmup_s=270 --set run.measure_s=90 --set run.drain_s=0 --set 'load.bursts=[]'`, on an idle 32-core VM.
The versions ran alternately, three times each. Figures are medians and ranges. The aim was to be no worse than release 0.3.0, and it is **missed** on CPU and memory.

| | commit `7f22cbf` | release 0.3.0 |
|---|---|---|
| short steps | 1.65 (1.65 to 1.66) | 1.63 (1.61 to 1.64) |
| overhead p50, ms | 9.3 (9.0 to 10.0) | 8.7 (7.9 to 8.8) |
| overhead p99, ms | 21.7 (19.1 to 27.1) | 19.2 (18.8 to 20.4) |
| cores of the runtime and the ledger | **3.85** (3.74 to 4.20) | 3.49 (3.22 to 3.51) |
| memory, GB | **3.05** | 2.86 |

Most of the added CPU pays for running agents in worker processes. [The journal](agents-in-workers.md) has what `trust_agents` saves.
