# The ledger: etcd, and what a commit costs

## The problem

Every step waits for one durable write, and the whole runtime has about 250 µs of CPU for a no-op step. The store has
to be linearizable, have guarded transactions, and recover from a lost leader in about a second.

## Which store

Measured before any of Stoker existed, on a shared 32-core machine, with three replicas and 1.5 KB records:

| | commit p99 at 20,000 records/s | stall when the leader is killed or paused |
|---|---|---|
| etcd, a key for each batch | 10 ms | 0.7-1.3 s |
| NATS JetStream, always syncing | 22 ms | 6-9 s |
| MongoDB, majority writes | 29 ms | 0.75-12.7 s |

A key for each record took 103-182 ms at half that rate, so hosts batch. A consensus of our own was not tried: the
promises rest on it, and etcd's transactions have had years of outside testing. The interface is two calls, `txn`
and `read`, so SQLite and a sorted dict stand behind it too. One random test checks all three against a dict.

## The client

The first runs showed the ledger as the largest cost in the system. We had expected 0.3-0.6 ms of client CPU a commit
and found 1.7 ms on the busy development machine. `experiments/etcd-client/compare.py`, on a quiet 8-core AMD EPYC VM,
one run each, with the benchmark's own pacing counted in the CPU:

| channel | 200/s of 8 KB: CPU, p50, p99 | back to back, 1 KB: CPU, p50 |
|---|---|---|
| grpcio (`grpc.aio`) | 1,047 µs, 2.3 ms, 4.7 ms | 516 µs, 1.1 ms |
| grpclib, on `h2` | 1,355 µs, 2.7 ms, 4.9 ms | 803 µs, 1.5 ms |
| our own, on `hpack` | 485 µs, 1.7 ms, 3.6 ms | 294 µs, 1.1 ms |

The guess was that a pure-Python library would be four times cheaper than grpcio, by avoiding its thread hand-offs. It
was dearer. So we wrote the client's side of HTTP/2 for unary calls, about 200 lines. That goes against our rule
of using libraries. It is here because it halves the client's cost, and takes a threaded native library out of
every node. It is tested against `h2`'s strict server and against three etcd builds, with and without TLS.
Decoding two header blocks was a third of its profile, so blocks that only point into the table are memoised.

Owning the client has had a price. A review found that it ignored the server's limit on streams, which is 250 for etcd
3.4.16 with TLS, so a burst of reads was reset. Reads and writes are now each limited to 48 at once.

A fixed deadline either finds a dead leader slowly or never succeeds on a slow machine. It starts at 300 ms, doubles
when every member in turn has missed it twice, and decays. (Doubling after one lap went back to a cut-off leader with a
long deadline, and stretched slow elections past a sandbox's lease.) A timeout first takes one more look at the socket, since
the process that was late may be the caller.

## The server

`perf` put about 56% of etcd's time in system calls, mostly in waking threads, and 15% in Go's monitor thread,
which sleeps for 20 µs at a time. Applying the transaction was 9%. `benchmarks/ledger_commit.py` on the quiet VM,
CPU of all three members for one commit, one run each (the client's cost, which should not change, varied by 15% either way):

| etcd 3.4.16 | 8 KB, 4 shards, 200/s | 300 KB, 32 shards, 60/s |
|---|---|---|
| backend commit every 25 ms | 5.5 ms | 26.7 ms |
| every 100 ms | 4.2 ms | 23.7 ms |
| and `GOMAXPROCS=4` | 5.1 ms | 21.6 ms |
| or `GOMAXPROCS=2` | 4.5 ms | 20.8 ms |
| and 1 ms of timer slack | 3.6 ms | 13.6 ms |
| the same with `GOMAXPROCS=1` | 3.0 ms | 11.4 ms |
| the same with 2, every 500 ms | 3.6 ms | 11.8 ms |

We kept two threads and the slack. One thread is cheaper still, but p99 rose from 3.7 to 5.0 ms and from 16 to 27 ms, and a long read would hold up
heartbeats. 500 ms doubled the large commits' p99. On the busy machine `GOGC=400` gave nothing, and Debian's
newer Go gave nothing. The cost is mostly fixed for each commit, so the larger lever is the hosts' pacing.

etcd keeps its log in memory until a snapshot, and 5,000 entries beyond. With `--snapshot-count=10000` and commits of
several hundred KB the members reached 3.4 GB in 30 s and were still growing. It is now 1,000. The 5,000 cannot be
changed before 3.6, and with full batches they are 5 GB a member, doubled by Go's collector. Smaller batches would cost
far more CPU. So when a 64 MB segment of the log holds under 1,000 entries, the leader's supervisor pads it with
deletes of an absent key, in bursts that share a sync. With `--rate 60 --bytes 300000 --shards 8 --seconds 100`, side
by side on the busy machine, the three members ended at 2.6 GB padded and 8.9 GB not, for 16.9 and 16.6 ms of CPU a commit.

## A large ledger

Those settings were chosen on an empty ledger, which was a mistake. The whole of `peak` makes it 3 GB, and there step
overhead reached 1.5 s at p99. etcd applies no write while it syncs its file, and three things made the syncs long:

- 3.4 scans its list of free pages for every large value. It now gets the hashed list that later versions have.
- We compacted every 5 s. A pass walks every key, 1,000 at a time, and held the write lock 32% of the time at 1 GB.
- A leaf holds two to four large values, and is rewritten whenever one of them comes or goes. Each member writes about six
  times what hosts commit.

`benchmarks/ledger_churn.py` (16 MB/s), three members on one 8-core VM's disk, one run each on one of two VMs:

| sync every | keys a batch | pass every | p50 | p90 | p99, ms | disk, MB/s | size, GB |
|---|---|---|---|---|---|---|---|
| 10 ms | 1,000 | 5 s | 3.8 | 12.9 | 40 | 453 | 2.0 |
| 10 ms | 1,000 | 60 s | 3.1 | 9.7 | 58 | 257 | 2.6 |
| 10 ms | 100 | 30 s | 2.7 | 6.7 | 30 | 325 | 2.9 |
| 25 ms | 50 | 60 s | 2.3 | 6.1 | 22 | 224 | 4.9 |

Small batches are smoother, but etcd sleeps 10 ms between them, so they cap the rate of compaction: the last row is
falling behind. We chose 10 ms, 250 and 30 s, with passes that never overlap. Syncing every 10 ms costs a small ledger
10-30% more CPU than every 100 ms; the tail at peak matters more.

With `stoker bench all-busy --policy sticky --scale 0.08` (2,340 steps/s, 1 GB, everything on one such VM), those
settings gave step overhead of 16 ms at p50 and 37 ms at p99 in one run, and 36 and 79 ms in another, when the
stand-ins too needed 45% more CPU. That drift hides any effect on latency of the rest that we tried: syncing every 25 ms, with or
without rarer passes, gave 83 to 114 ms on the slowed VMs. Folding every
120 s left disk writes at 103 MB/s, and chunks in parts of 16 KB cut them to 87. Neither was kept, and the target of
30 ms was not reached in these runs.

What should help is not to copy young journals at all: trim the log by age, and fold only sessions whose live records
are older than that. Deleting in order costs etcd almost nothing.

`ledger-tail.md` continues from here, with today's settings. It found that the two threads were a mistake too. The benchmark has
been rewritten since the table above.

## Backups

etcd's own snapshots need a second program to restore, differ by version, and cannot move `stoker dev`'s sessions. So
a backup is the keys and values at one revision. Compaction would take that revision away, so the backup
keeps rewriting a key that the compactor respects, and which lapses 30 s after the backup dies.
