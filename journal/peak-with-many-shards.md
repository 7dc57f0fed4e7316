# The whole of `peak` with 4,096 shards

## The problem

The benchmark had always run `peak` on 12 shards. Once it took the 4,096 that `stoker init` gives, two whole runs on a busy machine collapsed, to 3,457 and 2,626 steps a second with an overhead of 20 s at p99.
On the same machine when it was quiet, `a21789bc` held at 5,833 steps a second. But its overhead was 201 ms at p99, and every host paused for about 100 ms. So something made a host that had fallen behind fall further behind.

With 1,024 shards a host, nearly every record is alone in its shard's commit, and nearly every compaction has one or two sessions. Three things that were cheap for each shard had become dear for each step.

| Cause | How it was found | The change |
|---|---|---|
| To count its tenants' space, a host copied and compared the tables of every shard that had changed, four times in 5 s. It read a shard with waiting records twice in every pass, and **the further behind it was, the more shards had some** | 3 to 5% of a host's samples at ease, and 7.5% when behind | A shard notes each change in a table that the host shares, and the host adds that to running totals |
| A round of commits held four transactions, so 200 shards. A host whose rounds were slow made each record wait for five | Reading | A round holds 24. Its limit of 900 KB stays |
| Each compaction made its own calls to the blob store. A deletion also costs a commit on each of three members | Reading, after the blob servers showed 0.12 cores each at half of the load | A host joins these calls: one write in 0.2 s and one deletion in a second. Large records, and sessions that a client deletes, still go at once |

## What each change gains by itself

| Change | Before | After | How it was measured |
|---|---|---|---|
| Running totals | 5,412 | 2,695 | Bytecodes of storage for a step, on a simulated host with 1,024 shards and a slow ledger. The next two changes were in too, but they remove next to none of these bytecodes |
| Whole rounds | 1.09 s | 0.38 s | Simulated: 978 shards each commit one message, on a ledger that takes 0.1 to 0.2 s |
| Joined calls | 1.04 | 0.13 | Writes to the blob store for each compaction, simulated. Below, the blob servers took 0.39 cores where they had taken 0.54 |
| Huge pages for the ordinary agent worker | 0.272 | 0.237 | Its cores, over 100 s of two clusters side by side at a quarter of the size. Their hosts took 0.568 and 0.565. One pair, on a busy machine, with a prototype that also moved inherited pages |
| One call of zstd for a small chunk, in place of a stream | 60, 271, 838 µs | 17, 192, 615 µs | Chunks of 1.5, 60 and 200 KB in a loop. It is under 1% of a host |
| A node looks for queued steps only among those that it has just listed | | | Not measured apart. The search was 4% of a sandbox node's samples |

A worker leaves alone the pages that it shares with its forker, since moving one copies it, and an app's import can be large.

`tests/host/test_budgets.py` now has budgets for the first and third, and `tests/host/test_many_shards.py` checks the second. Each fails on the earlier code.

## Together

`python benchmarks/starved_hosts.py` brings `peak` to 6,600 steps a second within 80 s, measures it for 25 s, and then confines the four hosts and their workers to two cores, where they had used 4.5. These are three alternate pairs on an idle VM of 32 cores.
The new code lacks the workers' huge pages. It also had etcd compact 1,000 keys every 40 ms, which made no difference to etcd's CPU: two earlier runs without that had 2.49 and 2.54 cores at 6,740 steps a second.

| | `9ea2ea1c` | new |
|---|---|---|
| a host's longest recent pause, ms | 308, 166, 225 | 31, 36, 43 |
| short steps, p99 | 2.54, 2.49, 2.26 | 1.85, 1.87, 1.86 |
| overhead p50, ms | 35, 36, 31 | 28, 28, 28 |
| steps a CPU-second | 577, 566, 590 | 589, 588, 577 |
| memory, GB | 13.2, 13.3, 13.2 | 13.0, 13.0, 13.1 |
| starved: steps a second | 3,378, 3,182, 3,380 | 4,119, 4,206, 4,439 |
| starved: longest pause, ms | 1,034, 764, 816 | 298, 301, 345 |

All six were valid, and no host was deposed. **A step costs no less than it did.** The report's overhead at p99 is useless here, at 3 to 5 s, because it counts long steps that began in the window and ended while the hosts were starved. They raise its median somewhat too.

**I did not reproduce the collapse itself.** Starved of CPU alone, the old code lost half of its steps but still made about 550 a CPU-second, where the collapsed runs made 217 to 254. The busy machine has two more troubles. Its cores run slower when others use them. And its disk stalls: two separate
clusters on it both committed nothing for the same 10 s, and then both caught up. A slow ledger is where the first two causes bite, so they probably explain it, but that is not proved.

One whole run of `4f183c0b` followed on the busy machine, whose 32 cores had a load of 56 to 87:

    stoker bench peak --seed 4402 --set run.warmup_s=300 --set run.measure_s=60 --set run.drain_s=0 --set 'load.bursts=[]'

It got only 7.1 cores, and made 4,900 steps a second, or 689 a CPU-second. Every answer was right. **It still missed badly:** short steps were 17x, overhead 0.65 s at the median and 5 s at p99, and the longest stall 10 s.
All three model nodes stood still once, for 1.9 to 2.6 s, and 34 steps ran twice, beside 33 requests that were copied because they seemed to hang. I suspected a full garbage collection, but such a node has a million blocks in 545 MB, far from the 16 million that start one. The cause is not known. The load was not the same as in the collapsed runs, so this is no comparison with them.

## The roofline

Microseconds of CPU for a step, from the new code's runs above:

| | etcd | blob servers | hosts | agent workers | instance nodes | tool workers | sum | steps a CPU-second |
|---|---|---|---|---|---|---|---|---|
| at ease, with 18 steps a transaction | 370 | 59 | 447 | 235 | 399 | 209 | 1,720 | 580 |
| starved, with 120 | 246 | 60 | 296 | 175 | 416 | 210 | 1,400 | 710 |

The second row is what this code can do if it never has to be quick. The target of 650 steps a CPU-second lies between the two, and 6.5 cores would need 1,115 µs, which is below both. So no tuning of batches reaches it.
A host, an agent worker or an instance node spends about 70 to 80% of its time in the interpreter and 5 to 17% in the kernel. No function of a host has over 4% of its samples.

## What did not work, or was not built

A loop of commits to three members, shaped like `peak`'s, ran in three forms side by side. The machine was overloaded, so they made 244, 252 and 305 of the 400 transactions a second that were asked for.

| A transaction of 15 records has | etcd's cores, user and system | |
|---|---|---|
| a key and two guards for each | 0.67, 0.33 | As built |
| a key for each, and one guard for the host | 0.59, 0.34 | It would save about 2% of the whole, and needs a new proof that a deposed host's commit cannot land. Not built |
| one key for all | 0.31, 0.32 | About half of the cost for each transaction. A host would also compress once and not 15 times. But takeovers, backups, moves between cells and deletion all read a log by shard, so it is a new format. Not built |

| Tried | Result |
|---|---|
| etcd syncing its file every 100 ms and not 25 | 0.435 cores against 0.459, in one pair. Not kept, since no write is applied during a sync and they would be four times as large |
| Huge pages for nodes from 64 MB and not 200 | 0.467 cores against 0.476, which is noise |
| `GOGC=400`, `GOMAXPROCS=2` and larger compaction batches, in that loop | Nothing could be learnt: four or five ledgers at once filled the disk's queue, and each made under a fifth of its commits |

**Wrong guesses.** I expected the guards to be most of what many shards cost etcd, and it is the keys. I expected compactions to come in bursts, since each shard paces only itself, but their times are spread well enough.

## Where to go next

1. **One log for a host, or for a block of shards.** It is the only large saving that was measured.
2. **Instance nodes,** at 400 µs a step. They gain nothing from a host's larger batches, since a model server's replies come one at a time.
3. **A slow host keeps an equal share of the shards.** On machines of uneven speed it sets the tail. Shares should follow how busy each host is.

Reading `/metrics` also takes a host with 10,000 sessions 23 to 33 ms on the busy machine. It counts the sessions one by one on the event loop, so it grows with those that are stored.
