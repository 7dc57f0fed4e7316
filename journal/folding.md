# Folding: copy only what outlives the log

## The problem

On the whole of `peak`, step overhead was 52 ms at the median and 160 ms at p99, against a target of 30. The earlier guess was
that etcd's write amplification made the tail. This time I measured each stage, with a probe in every process: loop lag, and
for each result the wait for its commit, the transaction, and the apply. All runs here are single runs of about three minutes, on a
32-core VM that other work shared. They used `--set 'load.bursts=[{at_s=0,for_s=45,factor=F}]'` to reach the load quickly.

etcd's own metrics, at 5,700 steps a second: 15 MB/s and 2,900 puts a second for 7 MB/s of log, 63 MB/s of disk a member, and its
write lock held 26% of the time by syncs and 16% by compaction. Half of the bytes were copies: every 40 s each working session's new
records went into a chunk, though most belonged to agents that would end within minutes.

**A wrong belief:** that hosts committed every 10 ms. They committed every 20 to 37. A transaction and its apply overran the beat, and
the committer then slept until the next one.

## Options

| | keys a commit | bytes copied | why not |
|---|---|---|---|
| fold everything every 40 s | 10 to 21 | over 100% | it was the problem |
| fold a whole session once its oldest record is 180 s old | | 77% (calculated) | it copies the young records with the old |
| one log for each host | 1 | 30% (calculated) | a takeover of one shard reads the whole host's log, 300 MB; trimming must wait for shards that have moved; a new format |
| values in a replicated store of our own, pointers in etcd | 1 | 0 | two syncs in series, and our own answer to old and empty disks |
| **fold only the old records that are still alive, with three shards a host** | 3 to 4 | about 40% | chosen |

A fixed age suits one workload. The rule is the log cleaner's: keep as many bytes of log as the working sessions hold. That is about
150 s on `peak`, and next to nothing on `no-op` or in a calm cluster. It also bounds what a takeover reads, to about what it has to
replay anyway. The stored format did not change: a row already said through which sequence number its chunks reach.

A dead step can be left out of a chunk because the record that ended its agent has committed, and a reader forgets the journal when it gets
there. Results of children are kept even when dead, since they are what makes a reader forget a grandchild.

One thing followed that I nearly missed. The log now outlasts a session's fold, so a session deleted after a short `retention_s` would have been
brought back by its own `Opened` record at the next takeover. Expiry waits for the trim.

## What it gave

At 8,070 steps a second (F = 6), as p50 / p99 in ms:

| | commits a second | transaction | result to delivery | overhead | ledger cores |
|---|---|---|---|---|---|
| before, 64 shards | 107 to 119 | 7.4 / 50 | 31 / 130 | 79 / 296 | 2.10 |
| partial folds, no sleep after an overrun, 12 shards | 257 to 313 | 4.6 / 30 | 14 / 74 | 50 / 179 | 2.18 |

The three changes went in together, so their shares are not known. The ledger's CPU did not fall: it got cheaper commits, and nearly three times as many.

The shards are a setting of the benchmark's cluster, which knows its number of hosts. The default for a new cluster stays 64, since the
number cannot change and bounds the hosts.

## The tail was elsewhere

What remained was etcd stalling all four hosts at once, for 30 to 100 ms, about every 2 s, with clean syncs and no compaction
running. That was Go 1.13's collector marking the key index on two threads. `GOMAXPROCS=8` took the transaction's p99 from 29 ms to 10 and the
ledger from 2.4 cores to 3.0. `ledger.md` has the cure. So the guess about write amplification explained the median, and not the tail.

## Then the tail moved twice more

With a newer Go, runs that were long enough to reach their first trims had a p99 of 75 to 103 ms, though transactions had a p99 of
16. **I misread that for a while:** a 60 ms stall is one slow transaction a host, and six beats' worth of slow steps. Percentiles of commits
hide what percentiles of steps show. Polling etcd's counters four times a second put the slow commits 4 to 12 s after each compaction began, where its scan
reaches the dead keys. No batch held the lock for over 16 ms, but with a 10 ms sleep between them it was held over half of the time, and commits queued.

| keys a compaction batch | overhead p50 / p99, ms | a pass takes | the file |
|---|---|---|---|
| 250 | 26 / 103 | 13 s or so | 2.3 GB |
| 100 | 22 / 46, and 22 / 48 later in the run | about 45 s | 2.8 GB |

A pass scans the live keys, and a put and a tombstone for each new one. At 100 a batch that is about 7,000 a second, which 64 shards (3,300 puts a second) would
outrun. So the batch follows the number of shards.

A fold's slices, back to back, also took half of a host that was already 70% busy. They are now 15 ms apart unless the log is overdue.

## What a commit costs

The ledger's CPU follows the number of commits, hardly their size. Two runs side by side, on a machine that they overloaded:

| | commits a second | ledger cores | overhead p50 / p99, ms |
|---|---|---|---|
| 4 hosts, a commit every 20 ms | 201 | 1.3 | 41 / 93 |
| 6 hosts, every 6 ms | 411 | 2.5 | 31 / 80 |

So the targets for cores and for overhead pull against each other, and `commit_every_ms` chooses. A process that merged all hosts' commits into one
nested transaction should save about 0.7 of a core (calculated). It adds a hop and a part that can fail, and was not built.

## The machine

The same loop of pure Python took 0.9 s on some of this VM's cores and 1.8 s on most, even with nothing else running in it. They are threads of cores that other tenants use. The same
code took 7.1 to 7.6 cores on one VM and 9.2 on this one. What I tried about that, each within one run:

| | CPU |
|---|---|
| Python built with profile guidance, or 3.13, or 3.14 (one host alone in a process) | about 4% less, within the noise |
| huge pages for `malloc` | 4% less; kept |
| and for Python's own small objects, through `PYTHONMALLOC=malloc` | 7 to 9% less, for 7% more memory |
| everything on 16 of the 32 cores | the ledger 15% less, the rest the same |

*The stretches have since been removed: see [history-in-blobs.md](history-in-blobs.md).*
