# Every fault under the whole of `peak`

The runs at full size had an otherwise idle VM of 32 AMD EPYC cores, with etcd 3.5.16. Each was valid, with no wrong answer and no violation, and the answers were read again afterwards.

## The drain's 4.4 s were the kill's

The published table said that a drain made an agent wait 4.4 s, and the kill after it 4.5 s. That the two were so alike was the clue.

The report lays a step's whole overhead to every fault whose window the step touches. A test that starts in the drain's window and ends during the kill therefore counts for both. [We knew that](takeovers-at-peak.md#a-measure-that-we-took-back), and thought that 33 s between faults was enough. But a test takes 14 s at the median, and up to 600 s.

`benchmarks/fault_waits.py` splits each step's overhead into the wait before its first attempt, the time lost by redoing it, and the wait after its service. The parts add up to the whole, and each counts where it happened. The report's own figure is unchanged.

This is the published command again (`--faults leader drain kill --warmup-s 170 --seed 7320`), on the source of `a7ee51a1`:

| | short steps | longest wait by the report, s | placed in time, s | when, from the fault's start |
|---|---|---|---|---|
| The leader is killed | 2.03 | 3.15 | 1.12 | 0.0 to 1.1 |
| A host is drained | 2.02 | 3.84 | 0.94 | 0.5 to 1.4 |
| A host is killed | 2.05 | 3.84 | 3.84 | 0.1 to 3.9 |

So the drain needed no fix. My first version of the script counted a lost attempt as a wait before the step. That laid a test which the cut had killed to two earlier faults, so redoing became a part of its own.

## The published kill was too kind

That command's load has not settled after 170 s, and its seed gets eight hosts. With 300 s and a seed that gets seven, the same code took 6.9 s. I did not measure the two causes apart. This led to [a fix of the replay's order](polls-in-a-takeover.md).

These are single runs of `--faults drain leader kill pause isolate ledger split --seed 9101`, on two VMs. Each cell has the source of `a7ee51a1`, and then `93ef5d08`, which has the fix.

| | short steps | longest stall, s | longest wait, s | waits of over 4 s | longest wait by the report, s |
|---|---|---|---|---|---|
| A host is drained | 1.81, 1.82 | 1.5, 2.2 | 0.66, 0.66 | 0, 0 | 23.5, 6.8 |
| The leader is killed | 1.99, 1.92 | 1.9, 1.5 | 1.16, 1.26 | 0, 0 | 23.5, 7.2 |
| A host is killed | 1.99, 2.03 | 4.7, 4.1 | 6.86, 4.23 | 250, 12 | 23.5, 7.5 |
| A host is paused | 2.47, 2.45 | 5.1, 4.5 | 8.59, 4.74 | 547, 56 | 23.5, 24.0 |
| A host is cut off | 2.29, 2.50 | 7.5, 4.4 | 7.93\*, 4.89 | 490\*, 87 | 53.8, 56.7 |
| No ledger for 15 s | 10.3, 12.3 | 17, 22 | 9.15\*, 15.7 | 14,707\*, 12,291 | 53.8, 56.7 |
| A fifth is cut off | 11.9, 14.2 | 72, 73 | 41.9\*, 42.8 | 10,753\*, 12,287 | 53.8, 56.7 |

\* By the script's first version. The longest wait is only that after a step's service, and the count includes attempts that a later fault ended.

The runs checked 4,368 and 4,304 answers, and ran 7,787 and 9,194 steps twice. Their slowdowns at p99 were 1.17 and 1.19, but two thirds of the turns were unfinished. So those are lower bounds, and do not show that the target of 1.2 holds.

## What still misses

- **A lost host misses 4 s by up to 0.9 s.** The longest waits now begin about 2 s after the fault, as they would in a queue that is served in order and too slowly. More hosts should help, and were not tried.
- **The ledger served again 5 to 6 s and 6.2 s after its restart,** against 5 s. [Its start](ledger-outages.md#the-ledgers-own-return) has not changed. Then 35,000 results arrive within 3 s, and the steps that follow them queue.
- **The cut misses by far.** It took two of the seven hosts and a ledger member, with a fifth of the instances. In a simulated cut at a scale of 0.07, model steps that had been on the lost servers resolved after 14 s at the median. The slowest six began their cold prefills elsewhere only after 17 to 34 s, and four of them were answered by the old server at the heal. That agrees with [the bound by prefill](cuts-again.md#the-cut-is-bound-by-prefill). I did not look into the stall of 73 s.
- Short steps in those last two faults were a fifth worse in the second run. One pair on two VMs cannot say whether that is noise.

A run with a cut puts each node in a network namespace. In my small runs the sandboxes there warned that they could set no kernel alarm, so such runs do not test those alarms.

## Small runs on three cores

The large VM had no time left for these. They are single runs of about `93ef5d08`, with the cluster and the harness on three cores of a busy machine, and a warm-up of only 300 s. `chaos` also had `926f3024`, which was then taken back. No answer was wrong, and there was no violation. **All three missed, and none has a control without faults.**

| | short steps | longest stall, s | turns that finished |
|---|---|---|---|
| `gpu-trace --scale 0.05`, five hosts: a kill, then the cut | 4.5, 14.8 | 222, 60 | 69 of 678 |
| `real-size --scale 0.05`, the same | 9.1, 8.8 | 46, 49 | 4 of 470 |
| `chaos --scale 0.1`, three hosts: its first eight faults | 4.6, 3.5, 3.4, 2.7, 2.3, 5.8, 4.2, 5.3 | at most 6.4 | 2,375 of 3,320 |
| Its last five, of which the fourth is the cut | 8.3, 11.8, 14.4, **327**, 48 | 10, 17, 16, **255**, 255 | |

The first two say little about faults. `gpu-trace` had refused 10,000 requests before the kill, and in both the longest wait began over a minute before it. Results that the kill held up waited 1.4 s in `gpu-trace`, and 8.3 s in `real-size`.

`chaos` had its faults 1,200 s earlier than its file says, and seed 9106. It kept short steps within 3 in only two faults of 13, where [an earlier run](cuts-again.md#single-runs-on-real-processes) did in all. Stoker alone took 2.4 of the three cores, so I suspect a lack of CPU. **That is not shown, and a regression is not ruled out.** It needs a run with cores to spare.
