# Scaling out, and the whole of `all-busy`

Every run went through `stoker remote-bench` on 8-core AMD EPYC VMs, with mutual TLS and stand-in model servers. The VMs' network is
tunnelled, which takes up to a core of each, and their speeds differ by up to two times.

## The whole of `all-busy`

| | target | 1 | 2 | 3 | **4** |
|---|---|---|---|---|---|
| commit | | 61efedb | 30b894c and early changes | 4ede151 | **98a9629** |
| scale; machines | | 1; 8 and a driver | 0.125; 3 | 1; 11 | **1; 16 and a driver** |
| ramp; window, s | 400; 800 to 1,200 | 300; 420 to 540 | 150; 240 to 330 | 400; 400 to 560 | **400; 800 to 1,200** |
| hosts; ledger clusters | | 16; 4 | 4; 1 | 24; 4 | **36; 6** |
| valid | | no | yes | yes | **yes** |
| pending futures | over 300,000 | 350,060 | 53,799 | 424,020 | **351,385** |
| steps a second | | 19,500 | 3,515 | 28,848 | **25,922** |
| `short_steps.p99` | 3 | 7.8 | 1.40 | 2.46 | **1.46** |
| overhead p50 / p99, ms | p99 100 | - / 19,759 | 24 / 48 | 75 / 259 | **24.5 / 90** |
| longest pause under load, ms | 100 | 5,300 | 106, at start-up | 209 | **74** |
| takeovers | | 104 | 0 | 0 | **0** |
| cores; GB | | 32; 50 | 5.8; 8.3 | 41; 61 | **48; 79** |

Run 4 meets the targets, and was made once:

    stoker remote-bench plan all-busy --seed 41 --ledger FOUR --machines TWELVE --out plan --set cluster.hosts=36 \
        --set cluster.globals=1 --set cluster.ledgers=6 --set cluster.shards=108 --set cluster.model_nodes=24 \
        --set cluster.sandbox_nodes=12 --set cluster.generators=8 --set run.drain_s=900

All 75,475 finished turns were right, with a slowdown of 1.01 at p99, and none of 52 million steps ran twice. Its limits:

- The drain was 900 s in place of 1,500, so 1,092 turns were still running.
- The overhead's margin is thin. The window's twelve slices had p99s from 50 to 143 ms. The 30 ms to reach for is far off.
- While the 73 nodes started and connected, before any load, seven paused for over 100 ms, and one for 189.
- It took 128 cores, about 40% of them idle. On 88 (run 3) the overhead and the pauses missed.

### What gave way

**In run 1, the full garbage collection.** A host with 2,500 working sessions reached its threshold by live growth alone. Seven hosts
stopped for 3.0 to 4.5 s, were taken for dead, and 3.4 million entries were replayed. The load generator was 2 s late at p99.
`starved-hosts.md` has the loops that fed this.

**In run 3, the commit.** The machines were 70 to 85% busy, and the ledger's members shared them. From a step's end to its delivery took
61 ms at the median and 223 at p99; from there to the next start, 15 and 69. A host made only 24 commits a second, each taking 11 to 23 ms and up to
111 at p99. For run 4 I gave the ledger its own machines, and added hosts and clusters. I also found a cost that grows with hosts times
clusters: each host read every cluster's heads on each beat, through Raft. That is now once a second while nothing moves. These changes, and
others to etcd's tuning, came together, so I cannot say what each earned.

**Wrong guesses.**

- *The load generator.* It costs 2 cores for 40,000 sessions, about 1.2 ms a poll with a flat profile, and was 3 ms late at p99 on one machine. It was
  late before because of the storms. I built `--load` to spread it; run 3 used that, and run 4 did not need it.
- *The tunnels.* At 3,000 packets a second they took 0.45 of a core, so I expected a limit near 13,000. They batch: 30,000 round trips a second
  took 1.1 cores, the test included, with a p99 of 4.7 ms.
- *Reports and syncs.* With no load, 36 hosts and 36 nodes cost each host a tenth of a core. It grows as their product, but it is not yet the limit.

Run 4's first start failed, before any load: a machine that held only generators was missing from the plan's certificate. That is fixed.

## Adding hosts and ledger clusters

The target is 80% of linear throughput from 1 to 8 times. A unit is one machine with two hosts, a three-member
ledger cluster, a sandbox node, a model node and 256 sessions of `no-op`. Traffic crosses between units. For N
units on the machines `M`, with each named three times in `L`:

```console
$ stoker remote-bench plan no-op --ledger L --machines M --out plan --set cluster.globals=1 \
    --set load.sessions=$((256*N)) --set models.instances=$((4*N)) --set sandboxes.instances=$((4*N)) \
    --set cluster.hosts=$((2*N)) --set cluster.ledgers=$N --set cluster.sandbox_nodes=$N \
    --set cluster.model_nodes=$N --set cluster.generators=$(((N+1)/2))
```

| units | steps/s at 61efedb | of linear, on the means | steps/s at 98a9629 | of linear, on the means | on the medians |
|---|---|---|---|---|---|
| 1 | 12,930 and 11,589 | | 20,447, 27,559 and 15,364 | | |
| 2 | 23,789 and 21,999 | 93% | 30,675, 34,001 and 36,100 | 80% | 83% |
| 4 | 43,744 and 43,761 | 89% | 70,469, 68,010 and 62,772 | 79% | 83% |
| 8 | 80,133 and 83,118 | 83% | 121,415, 133,274 and 138,836 | **78%** | 81% |

On the final code **the target is not firmly shown**: it is missed on the means and met on the medians. Each run of one unit had a different
machine, and they differ by 1.8 times, which is more than the effect being measured. The four sizes ran at once, from one driver. Every run was
valid and every answer right; two ended with 7 and 10 turns unfinished. Each host prefers the shards of one ledger cluster, since otherwise it
commits to every cluster, in commits an Nth of the size.

## A false `early_start`

Three of the nine runs at 61efedb reported early starts: 113, 21 and 4. Machines work on after a run has ended, and the
driver takes its last copy of each at a different moment, so it could hold a start without the delivery before it.
The records of run 1 confirm that: all 4 starts came at least 12.7 s after the run's end, and their
deliveries had not been copied. The other two runs' records were already deleted, so for them it is inferred.
Remote starts after the run's end are now left out.

The same reports showed that the clocks could be bounded only to about 220 ms, which blinded the checker to
anything quicker. Records are now corrected by offsets read every 10 s. In runs 2 to 4 that bounded them to 9 or 10 ms.
