# The ledger's tail and cost at full size

## The problem

On the whole of `peak`, etcd stalled all four hosts at once for 30 to 100 ms, every two seconds or so. We blamed the syncs of its
file and compaction (`ledger.md`). The aim was 1.1 cores, 6 GB and a p99 of 10 ms for the three members.

Figures are from `benchmarks/ledger_churn.py`, rewritten to commit as hosts do: four hosts on a 10 ms beat, 6.5 MB/s of log in
three keys a commit, kept for 150 s, and 30% of it folded. That is 200,000 keys and 1.6 GB a member. All three members share one
8-core VM and its disk, and their supervisors are counted. Latency counts from the beat. A row is one run unless it gives a range,
the VM drifted by about 10%, and compaction took 250 keys a batch.

## Where it stands

| | p50 | p99 | p99.9, ms | cores | heap + mapped, GB | all restart, s |
|---|---|---|---|---|---|---|
| before: etcd 3.4.16, 2 runs | 5.2-5.6 | 60-67 | 91-103 | 2.11-2.17 | 2.8-3.0 + 5.5 | 7.0-7.7 |
| now: 3.5.16, 3 runs | 4.0-4.5 | 15-18 | 23-24 | 1.50-1.72 | 2.0-2.1 + 5.6 | 5.3-5.8 |
| now, on 3.4.23 | 4.8 | 15 | 20 | 1.78 | 2.1 + 5.7 | 7.3 |
| now, on 3.4.16 | 4.7 | 16 | 29 | 2.05 | 3.1 + 5.7 | 6.6 |

All three aims are missed. With almost no data, the same 400 commits a second cost 1.28 cores on the busy development machine, so
most of what is left is the fixed cost of a commit.

## It was Go's garbage collector

Printing the leader's metrics each second beside the count of slow commits showed it. Nearly every second with 20 or more
commits over 10 ms had a collection in it, whether or not compaction ran. One came every 1.7 s and cost 0.3 s of CPU, marking
etcd's index of keys. We had given etcd two threads to save wake-ups, and the collector took both.

| etcd 3.5.16 | p90 | p99, ms | cores |
|---|---|---|---|
| 1 thread | 29 | 139 | 1.33 |
| 2 threads, `GOGC=250`, side by side with the next | 12.4 | 39 | 1.37 |
| 4 threads, `GOGC=250` | 8.2 | 28 | 1.41 |

We took four threads and `GOGC=200`, which costs 0.6 GB in all. A flag that keeps fewer log entries in memory would win about half of that back, but
in 3.5 it is hidden and meant for tests.

**Wrong guess: etcd 3.5 is the faster one.** On the old settings, 3.5.30 took 1.45 cores and 3.4.16 took 2.04, at a p99 of 20 against
46 ms. But 3.4.23 is as good as 3.5 on the new settings. The difference is probably the compiler: conda-forge's build is from Go
1.13, and Debian's are from 1.19 and later. Go 1.13 also keeps what it frees resident, and `madvdontneed=1` took its heap from 3.5 to 1.7 GB.

## Keys cost more than bytes

The collector, the index and compaction all follow the number of keys. The same bytes, before the change in the next section:

| keys a commit | p50 | p99, ms | cores | GB |
|---|---|---|---|---|
| 3 | 4.5 | 19 | 1.53 | 7.6 |
| 1 | 3.3 | 13 | 1.13 | 6.7 |

Ten keys a commit with everything folded, as hosts first wrote, took 2.6 cores on 3.4.16 and fell behind. One key for all of a
host's shards is the largest gain left. It needs a log for each host, not for each shard.

## Deleting the write-ahead log

A 50 ms stall came every 30 s, with slow syncs of the log. That is when etcd deletes its old segments, five of 64 MB in each member,
here on ext4 mounted with `discard`. The supervisor now holds them open, and cuts the deleted ones down by 8 MB or more a second.
p99 and p99.9 went from 19-21 and 51 ms to 15-16 and 23-26, two runs each. Each cut still delays a few commits by about 12 ms.

## Compaction

A pass reads every key, and in 3.5 hashes every value, however little has died. So a ledger now waits until it has grown by an
eighth, or for five minutes.

In this benchmark smaller batches earned nothing: a p99 of 15.4 ms at 120 keys, against 16.1. **The benchmark is too kind there.** On
the whole of `peak`, commits took 30 to 70 ms for some 6 s of each pass, while it deleted. Step overhead's p99 was 103 ms with
250 keys a batch, and 46 to 48 with 100, for passes of 45 s and 0.4 GB more a member (one run each). 100 would not keep up with 64
shards, so the batch is eight keys a shard, between 100 and 250.

## Small things

- Syncing the file every 30 ms costs 4% less CPU than every 10, and 100 ms 4% less than 20, side by side, with about the same tail. It is now 25.
- etcd pings at every request to size its window, unless a ping is out. The client now answers half a second late. It was 3% of a
  host's profile; the saving was not measured alone.
- The mapped file is resident because every pass reads it. Unmapping it would only change the figure, so we do not.
- Under this load, a wiped member was back in 8.6 s with 1.5 GB, and commits never stopped for more than 0.24 s.

## What 3.5 broke

The audit found that after a 70 s partition nothing committed for another 36 s. Since 3.5, etcd's transport sets both `Dial` and
`DialContext`, Go ignores the first, and so its streams have no timeout. They sit in TCP's backoff. The source that we read, of a later
release, has the same fault, so going back to 3.4 would have left it to everyone who brings their own etcd.

A proxy between peers would copy every byte in Python, and restarting a silent member takes seconds. The supervisor borrows etcd's sockets with
`pidfd_getfd` instead, and gives each a 4 s limit and keep-alives. Sessions resumed in 1.1 to 1.3 s in four runs; without it, they had not after
20 s in two. Where that call is not allowed, `make etcd` fetches 3.4.

3.6 and 3.7 are in neither Debian nor conda-forge, and have not been run.
