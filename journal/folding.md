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
