# Ten cells on many machines

## The question

Does `peak --scale 10`, in ten cells, keep one cell's CPU a step, overhead and stalls, while a host, a ledger's leader and a tenth of the machines lose power? One machine cannot say, because a single cell at that load takes much of it. The [light cells](cells.md) that fit there showed flat counts, but not what 160 hosts and 40 load generators do to each other at full load.

**Ten cells did ten times the work, at the same CPU a step, and no answer was wrong. They missed every target for the tail, and the harness calls the run invalid.** Most of the tail came from a few starved machines, which Stoker does not get away from. A larger cluster always has some.

Each run was made once. The reports are in `benchmarks/results/ten-cells.jsonl`.

## The machines

They were AMD EPYC VMs that share their processors with other tenants, on a tunnelled network with a least round trip of 2 ms, with mutual TLS. They did about half as many steps a CPU-second as our own machine. At any time some were *starved*: they lost a quarter to a half of their cores to other tenants, or took two to three times the CPU for the same work. Which ones changed over minutes, so I did not try to pick good ones.

A cell had 18 machines and 73 cores:

| Machines | Cores each | What each ran |
|---|---|---|
| 3 | 4 | A ledger member |
| 8 | 4 | Two hosts |
| 6 | 4 | A sixth of the stand-in model servers and sandboxes, with their controllers |
| 1 | 5 | Four load generators, and the check of their records |

## The run

The commit is `5019d274`. The baseline of one cell ran at the same time, on machines of the same shapes. It had 410 shards, which is what each of ten cells gets, so that cheaper shards could not flatter the ten.

```sh
stoker remote-bench plan peak --scale 10 --seed 4410 --ledger THIRTY --hosts EIGHTY --machines SIXTY --load TEN --out plan \
    --set cluster.cells=10 --set cluster.hosts=160 --set cluster.globals=20 --set cluster.model_nodes=60 \
    --set cluster.sandbox_nodes=60 --set cluster.generators=40 --set run.warmup_s=750 --set run.measure_s=600 \
    --set run.drain_s=1200 --set run.unfinished_share=0.01
```

| | Target | One cell | Ten cells | |
|---|---|---|---|---|
| Sessions; model servers; sandboxes | | 40,000; 400; 250 | 400,000; 4,000; 2,500 | |
| Valid | yes | yes | **no** | missed |
| Measured turns that ended; wrong; violations | none wrong | 20,289; 0; 0 | 204,062; 0; 0 | met |
| Steps a second | about 58,000 | 5,586 | 56,056 | 10.0x |
| CPU a step, ms | within 1.25x | 3.31 | 3.46 | 1.05x: met |
| `slowdown.p99` | 1.1 | **1.20** | **1.30** | missed by both |
| `short_steps.p99` | 3 | 2.66 | **4.07** | missed |
| `overhead_ms.p99` | within 1.25x | 322 | **1,265** | 3.9x: missed |
| `overhead_ms.p50` | | 45 | 54 | 1.2x |
| Cores of the runtime and ledgers; GB | | 18.5; 29 | 194; 312 | |
| Cores of the load generators | | 0.43 | 11.6 | 27x |

The drain ended when 99% of the measured turns had, which left 204 and 2,059 running. They count with their time so far, so **the slowest turns are cut off and `slowdown.p99` is a lower bound**.

A machine with two hosts lost power at 1,073 s, and one cell's ledger leader at 1,153 s. At 1,243 s, 17 of the cluster's 170 machines did: eight with hosts, six with instances, and three ledger members, two of which led. I chose them beforehand, so that no cell lost more than two. The baseline lost the same first two, and then a machine of hosts and one of instances. All came back after 20 s.

| Fault | Longest stall, s: one cell | Ten cells | Short steps: one cell | Ten cells |
|---|---|---|---|---|
| A machine of hosts | 4.7 | **28.7** | 3.07 | 4.66 |
| A ledger's leader | 4.2 | **87.9** | 2.31 | 4.27 |
| A tenth of the machines | 32.0 | **238** | 5.69 | 7.47 |

Stalls were to be no longer than with one cell, so that is missed. A fault's figures cover the whole cluster, and so include cells that it did not touch.

These power cuts were kinder than real ones in two ways. A machine answered with resets at once, where a real one is silent. And only etcd's unsynced writes were dropped, because the blobs were on a second disk, which kept everything.

### Why it is invalid

- **A load generator was 1.56 s late at p99,** and the limit is 0.5 s. Three of the ten load machines lost over a quarter of their cores on average. A late generator adds its delay to the turns that it times, but to no step after a turn's first.
- **The last reading of the answers did not finish.** At the end, users read every open session's answers again, within 120 s. Of the 268,096 that had an answer, 265,098 were read and none had lost one. All but two of the other 2,998 were in 91 shards of cells 0 and 9, which is about what two machines of hosts own. So **"nothing lost" is shown for 98.9% of those sessions**, and for the 15,077 that ended earlier.

The second looks like a fault of Stoker's. The reading makes each host load about 1,700 waiting sessions at once. Most did that in 30 s. But clients were told 98 times that no member had answered a read of a blob in time, mostly by one machine in each of those two cells. Cell 9's machine had been healthy a few minutes before, and its hosts began to pause for up to 1 s.

From the code I suspect a loop, **which I have not reproduced**. A read asks the next member after 50 ms, counting its wait for one of the host's own connections. The read that loses is cancelled, which closes its connection. So a host that is a little late pays for a new TLS handshake with most reads, and becomes later. A takeover reads blobs in the same way, so this may also be in the long stalls. It was [reproduced and fixed later](blob-crowds.md).

### Where the tail came from

Slowdown is from every measured turn. The other columns are from the records of one session in 35.

| Cell | It lost | Starved machines of hosts | `slowdown.p99` | Short steps | Overhead p50 / p99, ms |
|---|---|---|---|---|---|
| 0 | Hosts, a member | 3 | 1.62 | 15.0 | 56 / 4,555 |
| 1 | Hosts, its leader | | 1.05 | 2.85 | 48 / 494 |
| 2 | Hosts, twice | | 1.05 | 2.70 | 52 / 336 |
| 3 | Hosts | 1 | 1.05 | 2.72 | 44 / 396 |
| 4 | Its leader, hosts, instances | | 1.22 | 2.75 | 52 / 283 |
| 5 | Hosts, instances | 1 | 1.23 | 3.68 | 66 / 898 |
| 6 | Hosts, instances | | 1.21 | 3.40 | 49 / 719 |
| 7 | Hosts, instances | | 1.20 | 2.81 | 50 / 243 |
| 8 | Its leader, instances | 1 | 1.49 | 3.28 | 58 / 568 |
| 9 | Instances | | 1.21 | 3.38 | 73 / 561 |
| The baseline | Its leader, hosts twice, instances | | 1.20 | 2.66 | 45 / 322 |

"Starved" here means over 0.7 cores stolen, on average over the window.

- **Cells 4 and 7 lost about what the baseline lost, and match it.** From that I see no cost that comes from the number of cells. The one thing that grew is the clients' CPU, which was 2.7 times as much for each session. Each generator knew all 160 hosts.
- **A cell that loses instances has a slowdown of 1.2, and one that loses only hosts or its leader has 1.05.** My reading is that the lost sandboxes' long test runs start again. I did not check that turn by turn. It means that 1.1 cannot be met in a window of 600 s with this fault, however many cells there are.
- **One cell in ten set the cluster's p99.** Without cell 0, short steps were 3.06 and overhead 507 ms, which still miss. In the sample, the longest stalls were in cells 0 and 8, at 75 and 90 s. The others' were 3 to 32 s, and the baseline's 19 s. I did not trace the stall of 238 s.
- **A starved host keeps its work.** One host had 23 to 74% of its short steps late for 11 minutes. It gave shards away, and was given them back: from 26 it went to 14, to 21, to 29 when another machine died, to 14 and to 19. Its neighbours had room all along. **This is the next thing to fix:** shares of shards should follow what a host is able to do.

## The runs of one cell that came first

The first plan gave a cell eight hosts, each on 2 cores, and kept etcd and the blobs on one disk of 8 GiB. Runs 1 and 2 went side by side, and so did 3 and 4, on a worse set of machines than the large run's. About one in six was starved.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Commit | b2ab7665 | b2ab7665 | a440cbb5 | a440cbb5 |
| Hosts; their machines; shards | 8; 8; 4,096 | 8; 8; 410 | 16; 16; 410 | 16; 8; 410 |
| Commits every, ms | 10 | 10 | 10 | 25 |
| Window, s | 750 to 1,350 | 750 to 1,350 | 400 to 730 | 400 to 730 |
| Valid | no: I stopped it | no: I stopped it | yes | yes |
| Steps a second | 4,653 | 4,046 | 5,659 | 5,576 |
| Steps a CPU-second | 283 | 306 | 293 | 289 |
| Short steps before any fault, over warm time | 6 to 9 | 19 to 52 | 4.6 to 5.1 | 4.5 to 5.0 |
| Overhead p99 before any fault, s | 1.4 to 2.7 | 5 to 21 | 0.9 to 1.3 | 0.8 to 1.2 |
| Longest stall around the leader's loss, s | 267 | 223 | 11 | 15 |
| Longest stall, s | 267 | 426 | 53 | 65 |

None had a wrong answer or a violation. None was drained, so they have no slowdown. I stopped 1 and 2 before their last reading of the answers.

### Losing the leader stopped the whole cell

In run 1, no turn ended for 37 s after the leader's loss. From the members' metrics and the cluster's warnings, the chain was this:

1. **A slow member fell behind in applying its log.** After 480 s of load, one was about 75 s behind, and one in run 2 about 250 s. Their batches of compaction took 14 and 40 ms. etcd 3.5.16 counts its pause of 10 ms from a batch's start, so they never paused, and compaction held the lock that applying needs.
2. A member deletes a blob only once it has applied the commit that frees it. So its share of the small disk filled. In run 2, etcd's log then filled the rest, and the member stopped.
3. Two members were enough, so nothing paused. When the leader went, the blobs had no majority with room, and sessions were paused for space.

Three changes followed. They came together, along with more hosts and fewer shards, so the table above cannot say what each earned.

| Change | What is known of it by itself |
|---|---|
| Blobs on a larger disk | A healthy member held 3.3 GB of them, and the one that lagged most 12.5 GB |
| On etcd 3.5.16 to 3.5.18, compaction takes four times as many keys a batch, a quarter as often | On the member that had been 75 s behind, a batch of 1,000 keys took 15 ms where 250 had taken 14, and it kept up. A member that took 46 ms still fell behind. [Smaller batches gave a better tail](ledger-tail.md#compaction) on a quiet machine, and I did not time this there |
| A leader that is behind in applying hands the lead over | Run 4 lacked this. A member that was 47,000 entries behind won the election, and commits went from about 22 to 58 ms at the median. The large run logged seven such handovers |

**Members still fall behind.** In the large run, 11 of 33 were at some time over 2,000 entries behind. One reached 472,000, and held them in memory. Its etcd was killed twice, which I take for lack of memory, and it then caught up. Its cell's slowdown was 1.05. etcd 3.5.19 pauses after every batch, but I had no build of it to try. [A later one was tried since](starved-member.md).

### Wrong guesses

- *Eight hosts a cell is slack.* It is on our own machine. Here a host took 0.6 to 0.9 cores, and one on a starved machine could not keep up.
- *The data disk syncs slowly.* It was about as quick as the other disk. The time went in waiting for a processor.
- *The hosts' own count of late steps shows the tail.* In run 3 they counted about 0.5%, and the records showed 3%. A host does not see all of a step's wait. The records put the rest on two starved machines, one of hosts and one of instances.

The runs also found three tracebacks, each from a TLS client that had just left. None lost anything.

## The estimate that led to cells

Before cells were built, I multiplied the costs of the whole of `peak` by ten, on paper and with simulated queues. Three things would have given way in a single cluster:

| What | At ten times |
|---|---|
| One ledger | 25 GB, and 650 MB/s on each member's disk. With several ledgers, the beats would read 290,000 keys a second in place of 2,900 |
| Every node reports to every host | 2.1 million loads a second in place of 21,000. Control took 8.0 cores in place of 1.2, for the same steps |
| A takeover grows with its shard | With 64 shards, 4 to 5 s of replay on one survivor |

The option that lost was to keep one cluster and thin those paths, with gossip for loads and a tree for beats. Every protocol would have had to be argued again, and one fault could still reach everyone. The estimate also proposed a map of buckets in a ledger of its own, and a controller that moves instances between cells. Neither was built: [shards' heads](moving-shards.md) do the first job, and nothing does the second.

## What it cost

The runs of one cell took 99 core-hours, and the large run 671. Starting the machines and opening 400,000 sessions took about five minutes. The last reading and the check took six more, and the check needs only the load machines, so the rest can be stopped as it begins.
