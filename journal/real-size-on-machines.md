# One cell of real size, on many machines

## The questions

`production-real-size` has 40,000 watched sessions of 2 MB beside a million stored ones of 4 KB. One machine holds about a fifth of its traffic, and [it has never run past its preparation](production-on-machines.md#a-rehearsal-with-sessions-of-2-mb). These need more machines:

1. With no fault, is the run valid, and where does its time go? What do the chats of 2 MB and the million cost the hosts, the model nodes and the members?
2. What does each fault cost, one at a time? A machine of hosts goes silent, then the ledger's leader, then a machine of instances. A member is starved, has a slow disk, and is replaced with an empty one beside the million. Every node is deployed, and a tenth of the machines go at once.

**The cell ran at its whole size, the run was valid, and all 44,393 answers were right. But 46 of 5.5 million replies were left wrong on their viewers' screens, and every target on time was missed.** With no fault, the p99 slowdown was 1.09 and short steps were 4.1. Over the whole window they were 1.63 and 12.5. No machine ran out of cores, network or disk speed. Each host's one thread did, and three loops fed on that: [live hosts were taken for dead](#the-leaders-silence-deposed-eight-live-hosts), [a saturated host never shed](#one-saturated-host-set-the-tail-for-six-minutes), and [a draining host could not drain](#the-deploy).

The run was made once, on `52fc88fb` with two changes to the harness. It took about 500 core-hours. The report is in `benchmarks/results/production-on-machines.jsonl`. The fixes that are named below landed afterwards, and **none of them has run at this size.**

| | Before, on `51adda3d` | This run | Target |
|---|---|---|---|
| Valid; wrong answers; wrong replies on screens | no; 0; not watched | yes; 0; **46** | yes; 0; 0 |
| Slowdown p99 with no fault, and over the whole window | 1.05, 1.9 | **1.09, 1.63** | 1.05, 1.25 |
| Short steps with no fault, and over the whole window | 2.1, 10.9 | **4.1, 12.5** | 3 |
| Token lag p99 with no fault, and over the whole window | not watched | **545 ms, 8.2 s** | 150 ms |

The figure with no fault is of the 5,084 turns that ended in seconds 420 to 712, so it lacks the longest turns. The window ended at second 2,370, and 1,723 turns were unfinished after a drain of 420 s. They count with their time so far.

## What was run

There were 43 VMs of 8 cores and 32 GiB, and they were not picked. Other tenants took 6% of the cores on average, and three VMs of hosts lost three to five cores for minutes. The tunnelled network has a least round trip of 2 ms, and took about a core on each VM.

```sh
stoker remote-bench plan production-real-size --seed 9101 --ledger THREE --hosts TWENTY --machines FOURTEEN --load SIX --out plan \
    --set cluster.hosts=60 --set cluster.model_nodes=42 --set cluster.sandbox_nodes=12 --set cluster.generators=36 \
    --set cluster.quota_bytes=1610612736 --set cluster.blob_quota_bytes=64424509440 --set run.measure_s=3000 --set run.drain_s=600
```

**No session was cut, but the blobs did not fit on the disks.** A VM had 25 GB free on one disk, and 8 GB on another for etcd and the frames. So 44% of the blobs were in the members' memory at first, and 70% later. That flatters the disks, and it left the members only 2 to 9 GB of memory. The ledger's quota was 1.5 GiB instead of 8. Of the million stored sessions, 168 were refused at their one try.

| On a member | GB |
|---|---|
| A million stored sessions: blobs, and their size on disk | 2.9, 4.2 |
| 40,000 chats | 22 |
| What 47 minutes of turns added, since their agents' histories stay | 12 |
| etcd's file, and the frames | 0.6 to 1.1, and up to 2.6 |

**I counted the room wrongly.** I left out the turns' own growth, and that tenants share only four fifths of the disk, and that the largest is paused when it holds three times what is free. I moved blobs into memory three times to stay ahead of it. That failed at about second 1,900, when the largest tenant paused for a minute or two. With 2 GB of memory left, both followers then applied under 130 entries a second for up to a minute. While I moved 5 GB back to the disk, the cell stood still for 20 s. **So seconds 1,860 to 2,000 are my fault,** and they are in the whole window's figures. The window until then was little better, as the faults' table shows.

## How long it took, beside the limit

| Phase | The limit, and how it is counted | Half | 90% | The last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|
| Storing a million sessions | 145 s, at 7,000 keys a second | about 250 s | about 430 s | about 480 s | 50 s | An even 2,200 a second. The hosts' threads were 76% busy |
| Opening 40,000 | 6 s | 13 s | 25 s | 33 s | 9 s | Not traced |
| Giving them 2 MB each | 312 s: 5 billion tokens over 400 prefill lanes | 632 s | 1,098 s | 1,236 s | 138 s | Waiting for others. The harness plays 1,600 at once, and each has 251 steps of 180 ms |
| A turn with no fault: its planner has the request | About 30 ms, to read 0.55 MB and commit | 0.59 s | 1.4 s | 19 s | 18 s | Slower machines, and shards that moved. At p99 it took 3.6 s |
| Its first token is shown | 0.1 s | 1.2 s | 2.5 s | 26 s | 24 s | The same. At p99 it took 5.5 s |
| Its answer, over its floor | 1, which is 338 s at the median | 1.032 | 1.056 | 1.31 | | Waiting for commits |
| The last reading of 40,000 sessions | | | | 132 s | | Not traced |

| Single requests, with no fault | The limit | Typical | Slowest 1% |
|---|---|---|---|
| A token, from its making to its viewer | 3 ms, for three hops | 75 ms | 545 ms |
| A step reaches its server | 1 ms | 20 ms | 209 ms |
| It waits in Stoker's queues, and in the engine's | 0 | 0, 0 | 0, 200 ms |
| Its result reaches its agent | 6 ms: one hop, two round trips and a sync | 83 ms | 709 ms |
| A short step, over its service | 1 | 1.20 | 4.1 |

Of all steps' time, 97.3% was warm service, 2.0% the way of the result, and 0.5% dispatch. The slowest 1% of short steps lost 79% of their time on the result's way. The ledger is not what they waited for: its syncs took under 1 ms. I infer that they waited for their hosts' loops, through which a result passes several times.

| Phase | VMs | Computing | Sent and received, MB/s each | Waiting for disk | Stolen | Idle, and waiting for |
|---|---|---|---|---|---|---|
| Storing | Ledger | 42% | 16, 17 | 9% | 12% | 37%: requests |
| | Hosts | 48% | 14, 5 | 0% | 9% | 42%: nothing, since three threads were busy |
| Chats | Ledger | 39% | 34, 44 | 8% | 9% | 43%: requests |
| | Hosts | 43% | 14, 12 | 0% | 6% | 51%: steps |
| | Instances | 45% | 9, 10 | 0% | 7% | 49%: commits |
| No fault | Ledger | 39% | 22, 20 | 10% | 5% | 46%: requests |
| | Hosts | 55% | 13, 11 | 0% | 6% | 38%: little, since each host's thread was 79% busy |
| | Instances | 54% | 7, 6 | 0% | 4% | 43%: the engines' next steps |
| | Users | 57% | 3, 10 | 0% | 5% | 36%: text |
| The deploy | Hosts | 59% | 16, 14 | 0% | 7% | 34%: each other's handovers |
| A member copies | Ledger | 48% | 57, 60 | 11% | 5% | 37%: the copy's own pace |

With no fault, Stoker took 89.5 cores for 5,746 steps and about 780,000 tokens a second: 54.8 for hosts, 22.4 for model nodes, 6.6 for sandboxes and 5.5 for the ledger. The limit is [about 25](production-on-machines.md#the-cores-beside-peaks), so that is **3.6 times the limit.** The hosts held 152 GB, and the model nodes 134 GB.

A host's profile is flat. Its links take about 17%, text for viewers 22%, and the loop itself 14%. The largest single item was the tenants' sums, at 7% under load and 16% while the chats were made. Every host read every host's sum, which made the leader send up to 96 MB/s. My low quota made those reads more frequent. [That is fixed](sums-of-many-hosts.md).

## The faults

A silent machine is cut off, loses power, and returns after 40 s. Each row runs from the fault's start until 30 s after its end. The longest wait is the greatest overhead of a step that ended then and ran only once.

| Second | Fault | Short steps | Token lag p99 | Longest wait | Recovery: half, 90%, the last | The limit |
|---|---|---|---|---|---|---|
| 420 | None | 4.1 | 0.5 s | 25 s | | |
| 712 | A machine of three hosts is silent | 4.7 | 0.8 s | 30 s | Taken over in 1.2 to 3.3 s. Then 579 sessions resumed in 3.5, 7.6 and 39 s | 2 s |
| 852 | The ledger's leader is silent | **15.3** | **27 s** | 53 s | The lead moved in about 2 s. The member was sound 48 s after its start | 0.5 s; 15 s |
| 960 | None, but one host is saturated | 9.5 | 3.2 s | 32 s | | |
| 1,062 | A machine of instances is silent | 10.3 | 8.1 s | 42 s | 730 model steps began again in 1.8, 3.3 and 12 s, and 2,233 tools in 8, 13 and 60 s | 1 s; 2 s |
| 1,185 | A follower has a tenth of its CPU for 60 s | 12.6 | 7.7 s | 39 s | Sound 15 s afterwards | |
| 1,311 | The leader's disk has 200 operations a second for 60 s | 3.8 | 0.5 s | 30 s | It handed the lead over, and was sound 92 s afterwards | |
| 1,441 | Every host and node of instances restarts, a tenth each 24 s | **15.7** | **14 s** | 166 s | 11,289 sessions resumed in 17, 53 and 88 s | 2 s |
| 1,793 | Two machines of hosts and two of instances are silent | **18.7** | **17 s** | 192 s | Model steps began again in 8, 24 and 65 s, and tools in 15, 26 and 67 s | 1 s; 2 s |
| 2,038 | A follower returns empty | 9.1 | 2.1 s | 29 s | It had the large blobs after 375 s, and **had not voted** when my disk filled | 140 s, at 260 MB/s |

The rows at seconds 1,062 and 1,185 include the saturated host, and the last two include the deploy's after-effects. So **they do not show what those faults cost by themselves.** The report's own `longest_wait_s` is useless here. It counts from a fault until a step's last attempt, and a long test was started again by several later faults.

### The leader's silence deposed eight live hosts

For 8 s after the election, all was well. Then etcd fell from 2,600 to 1,300 proposals a second, with about 200 pending. Its syncs took 1 to 2 ms and it had idle cores, but it sent 50 to 118 MB/s, and its one follower lost a core to other tenants. I suspect that the tenants' sums filled the leader's tunnel, and did not prove it. Between 21 and 67 s after the fault, peers took every shard of eight hosts that were neither starved nor paused. That moved 830 shards, whose reading loaded the leader more. A host now keeps its shards while it answers and the ledger is slow for all (`0fed36d9`).

### One saturated host set the tail for six minutes

After those takeovers, one host had 110 shards, where the mean is 68. Its thread took 0.92 to 0.96 of a core, with none stolen at first. It made one commit a second, where others made 25, and 89% of its short steps were late. It gave no shard away, since a host shed only while the median host's lag was under 10 ms. It had 2.5% of the steps, so it was the cell's p99. Short steps fell from 11 to 3.5 as soon as peers took its shards. A saturated host now sheds in a busy cell too (`59e700ab`).

### The deploy

Every machine of hosts took 32 to 47 s to be ready again, except for two starved ones, which took 16 and 113 s. Each drain used its whole 25 s and left the rest cold, so the waves overlapped. Hosts that were over 60% busy kept no copies for their peers, and that was nearly all of them. `ac0e0308` changes both.

In all, 1,723 steps that ran only once waited for over a minute. The worst were tests that were issued in the deploy's last minute, and first started 170 to 203 s later. **I did not trace them.** The nodes of instances were stopped and started, since they could not yet be [replaced in place](replacing-a-node.md).

The likely cause was found later. A session keeps its sandbox for a whole turn, and the default policy ends no binding for a sandbox's load. So the sessions that a deploy has crowded together stay so, beside the sandboxes that came back empty. `tests/known/test_hosts.py` shows that with two. In a simulated deploy of ten sandboxes that were 55% busy, no method waited over 21 s for its first start. With a pool that was already full, some waited 250 s.

### The empty member

Its log was level 26 s after its start. It then copied the large blobs at a steady 125 MB/s, and the small ones at about 30 MB/s. Meanwhile the two voters held four elections, which cost 80 s of short steps at 17 to 31. After 545 s it had filled the disk that I had given it, with **43.9 GB where the others held 37.7.** The surplus is probably blobs that were deleted during the copy. So whether a member returns beside a million sessions is still open, and it needs a sixth more room than the others.

A test on three real members later showed how that can happen (`tests/known/test_open_blobs.py`). A member deletes only after an empty commit through its own etcd has proved its ledger current, and etcd refuses that call of a learner. So it takes every new blob and no deletion until it votes. A learner's local read could stand in for the proof, but clients cannot vet a learner's history, and a wrong deletion loses data. It was not built.

### The 46 wrong replies

Each of their model steps started once and finished once. Of the 46, 33 reached their agents in seconds 872 to 892, while the live hosts were being deposed. Seven did so while the ledger stood still, and six at other times of trouble. None came with the silent machine of hosts. The viewers stayed connected for minutes afterwards. I infer that a viewer misses the end of a reply when its shard is taken from an owner that still runs.

## What the harness needed

| Problem | Change |
|---|---|
| Each stored session made about eight TLS connections. Handshakes took 31% of the hosts' time, and the cell stored 450 to 700 a second | They share one client, and the cell stores 2,200 a second |
| The first report had 406,659 early starts, of 19 to 36 ms. The driver read the machines' clocks only from second 0, and they drift by up to 18 µs a second | It reads them from the start. For this run I extended each clock's line backwards, which left none |
| `drive` printed nothing for half an hour, and no figure until its end | It says how far the preparation has got, and `remote-bench peek` shows each minute's figures |
| A window's length had to be known beforehand | SIGUSR1 ends it |
| The report had no figures without faults, and no token lag for a fault | It has both |

The load generators grew from 39 to 80 GB in 35 minutes, most of it during faults. I did not trace that.

## What stands in the way

1. **A host's thread is four fifths busy at 95 steps a second.** Every fault then pushes some host over, and one such host is the cell's p99. More hosts do not help much, since a host with almost no shards still took half a core.
2. **The wrong replies,** and the tests that waited for three minutes.
3. **These VMs are too small for a member.** It needs 64 GB of disk for a run of an hour.

[The next run](full-caches-on-machines.md) has the whole `production` on later code, and what a run of ten cells needs.
