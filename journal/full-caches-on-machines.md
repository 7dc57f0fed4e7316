# The whole `production` with full caches, on many machines

## The question

[The last whole run](production-on-machines.md#the-second-valid-run) ended as its caches filled, and its gate then held turns for minutes. With the policy's changes for full caches, does the fleet keep up for good, and where does the time go then?

**The policy kept up, but the hosts did not, and the run is invalid.** The caches were full from second 470. For the next 35 minutes the gate's limit stayed above 46,000 agents, where it had fallen to 29,000, and there were 917 refusals instead of 132,000. All 29,861 measured answers were right. But the hosts were 80 to 100% busy, so turns that were asked in the calm window had a p99 slowdown of at least 1.21. **438 of about 8 million replies were left wrong on viewers' screens.** The run is invalid because a load generator was 0.87 s late, and 88,265 replies were not shown live. Nearly all of that came from my deploy of the hosts.

It was made once, and took about 300 core-hours. Its report, as played, is in `benchmarks/results/production-on-machines.jsonl`.

## What was run

There were 35 VMs of 8 cores, after I dropped three that lost CPU in a short trial. Other tenants still took 9% of the cores, and at times half of one VM's.

```sh
stoker remote-bench plan production --seed 9202 --ledger THREE --hosts FIFTEEN --machines TWELVE --load FIVE --out plan \
    --set cluster.hosts=45 --set cluster.model_nodes=36 --set cluster.sandbox_nodes=10 --set cluster.generators=30 --set cluster.frame_log=true \
    --set run.measure_s=1000 --set run.drain_s=1000 --set 'load.bursts=[{at_s=1800,for_s=300,factor=1.2}]'
```

It began on `98c266bf`, and grew worse by the minute. So at second 1,315 I deployed the hosts onto `215637a5`. That overran into the window, so the calm window below is seconds 1,700 to 2,500, **which I chose afterwards.** Over the window as played, the slowdown was 1.45 and short steps were 7.5. **I guessed wrongly that 45 hosts would do,** since text had become cheaper. The stand-ins, at 0.88 core each, were near their limit too.

| Seconds | What ran | Slowdown p99 of turns asked then | Short steps | Overhead p50, p99, ms | Token lag p50, p99, ms | Hosts' cores |
|---|---|---|---|---|---|---|
| The earlier run | `bba3283f`, 48 hosts, picked VMs | 1.15, and then 2.0 | 4.2 | 76, 294 | 69, 173 | 43.3 |
| 480 to 840 | `98c266bf` | 1.23 | 5.3 | 158, 1,084 | 92, 990 | 52.7 |
| 900 to 1,310 | The same | 1.57, with the deploy | 11.2 | 273, 3,274 | 109, 3,614 | 48.2 |
| 1,315 to 1,603 | The hosts' deploy | | 26.6 | 441, 13,000 | 1,123, never shown | |
| **1,700 to 2,500** | `215637a5`, with the burst | **1.21** | **6.2** | 163, 1,869 | 102, **1,841** | 42.8 |
| 2,560 to 2,950 | The same | | 9.6 | 181, 3,162 | 100, 3,584 | 41.0 |
| 2,951 to 3,151 | Every node of instances is replaced in place | | 10.5 | 206, 2,300 | 102, 2,851 | 39.8 |
| Target | | 1.05 | 3 | | 150 at p99 | |

## Where the time went, in the calm window

Of its 16,699 turns, 470 had not ended at second 3,170, and count with their time so far. The report's own measure, of every turn that was outstanding in this window, is 1.34. That includes turns that the deploy had delayed.

| Phase | The limit | Half | 90% | The last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| A turn: its planner has the request | About 10 ms, for one commit | 0.64 s | 2.3 s | 22 s | 20 s | Probably slower machines. At p99 it took 7.7 s |
| Its first token is shown | 0.07 to 0.5 s | 2.3 s | 4.8 s | 31 s | 26 s | The same. At p99 it took 15 s, where full caches had cost 217 to 496 s |
| Its answer, over its floor | 1, which is about 370 s at the median | 1.056 | 1.10 | 1.95 | | Waiting for its host's loop |

| Single requests | The limit | Typical | Slowest 1% |
|---|---|---|---|
| A token | 3 ms | 102 ms | 1,841 ms |
| A step reaches its server | 1 ms | 33 ms | 702 ms |
| It waits in Stoker's queues | 0 | 0 | 1,910 ms |
| It waits in the engine's | 0 | 0 | 1,030 ms |
| Its result reaches its agent | 6 ms | 117 ms | 1,310 ms |

Of all steps' time, 94.4% was warm service, 2.5% the result's way, 1.0% dispatch, 1.0% the engines' queues and 0.8% Stoker's. The slowest 1% of short steps lost 47% of their time in Stoker's queues, and 29% on the result's way. The prefill lanes were 65% busy, and up to 89% in the burst.

| VMs | Computing | Sent and received, MB/s each | Waiting for disk | Stolen | Idle, and waiting for |
|---|---|---|---|---|---|
| Ledger | 37% | 7, 14 | 9% | 10% | 44%: requests |
| Hosts | 54% | 11, 7 | 0% | 11% | 34%: nothing, since each host's thread was 81% busy |
| Instances | 71% | 7, 6 | 0% | 8% | 20%: the engines' next steps |
| Users | 74% | 3, 10 | 0% | 5% | 20%: text |

Stoker took 79.5 cores for 6,036 steps a second, which is **3.2 times [the limit](production-on-machines.md#the-cores-beside-peaks).** A host's profile is flat: text for viewers has 15%, its links 15%, the loop 10%, and TLS handshakes 5%.

## What it found

None of these fixes has run on many machines, but for the first.

| What happened | How I knew | Fixed by |
|---|---|---|
| Busy hosts kept copies for their peers, which made them busier | Sending histories took 11% of a host. One made 151 copies in a minute, for 30 turns | `c711ad32`, which saved about 6 cores here, and `23a05453` |
| No restarted host was ready until the deploy had ended, up to 254 s later | All became ready as the last shards were taken from two starved VMs. A host was ready only while every shard had a live owner | `0b62a5cd` |
| Streams stayed with hosts that did not own them | Relaying took 18% of a host after the deploy | `922365ae` |
| Six hosts never recovered from being slow | One with two shards spent 84% of its time in handshakes. Its VM accepted 640 connections a second, where others took 9. Each client probed by itself, and gave up before its turn | `f1cb3cf1` |
| 438 replies were left wrong | I traced two fifths of them. Five ended in the three minutes before the hosts' deploy, and the rest during it | `cfe40cbe`, `ef91bece` and `801d2256` fix causes that the simulator showed with the same signs |

**Replacing nodes in place works at this size.** Each VM's nodes were replaced in 2 to 8 s, and short steps were 10.5 beside 9.6 before, where stopping them had given 59. Under 100 steps ran again, nearly all of them in the run's last 70 s. I did not trace those.

## For a run of ten cells

- **Ten whole cells do not fit in 800 core-hours,** with or without sessions of 2 MB. One whole `production` needs about 300 cores, and one of real size 350, with 30 minutes of preparation and 64 GB of disk on each member. [Ten quarter cells](../docs/many-machines.md#several-cells) should take about 800 cores, and so could play for 45 minutes beside one such cell. That size is an estimate.
- **First run one whole cell on the final code,** with 54 to 60 hosts and 42 model nodes. No run on many machines has had the fixes above. Every fault of [the run of real size](real-size-on-machines.md) was made on older code too.
- **Starved VMs set the tail.** A short trial does not find them, since they change every few minutes. Leave each host's thread under 60% busy instead.
- **What the harness lacks.** It has not run several cells with these changes. Load generators double their memory during faults. The driver holds every step's row. A fault's `longest_wait_s` counts later faults' retries. `peek` does not correct clocks. A refused stored session is not tried again. `report` cannot take another window, so I edited the run's `course.json` for that.
- **Two traps.** Give each machine a frozen copy of the code, so that a restart changes nothing by accident. Let each wave of a deploy wait for the last one's `remote-bench fault` to return. Mine went by the clock, which made both deploys harder than an operator's would be.
