# What gave way at full size

Everything worked at a tenth of the size. The first run of the whole of `peak` (40,000 sessions, 650 instances, speed 1,
one shared 32-core machine, seconds 500 to 650) gave right answers and this:

| | first whole run | target |
|---|---|---|
| overhead p50 / p99 | 208 / 1,517 ms | p99 30 ms |
| cores | 9.7: hosts 3.1, model controllers 2.8, ledger 2.2, sandboxes 1.6 | 6 |
| resident memory | 25.7 GB: ledger 9.3, hosts 9.1, model controllers 6.5 | 16 GB |

## The ledger's stalls

I logged every commit over 35 ms with its size, beside the times of compactions and the disk's counters, on a load of
about 2,700 steps a second. The three members wrote 160 MB/s for some 6 MB/s of values, and slow commits came in runs
during folds.

**Wrong guess: pacing.** I expected commit count to be everything, since a lone commit cost 10 ms of CPU on this VM.
At 800 steps a second, with four hosts, one run each:

| pace | hosts commit together | ledger cores | overhead p50 / p99, ms |
|---|---|---|---|
| 1 ms | no | 1.69 | 7.6 / 28 |
| 8 ms | no / yes | 1.52 / 1.07 | 11.5 / 44 and 10.2 / 22 |
| 12 ms | no / yes | 1.42, 1.47 / 1.22, 1.25 | 16.7 / 42, 16.1 / 49 and 16.6 / 59, 16.5 / 45 |
| 16 ms | no / yes | 1.24 / 0.89 | 16.2 / 48 and 16.0 / 46 |
| 20 ms | no / yes | 1.21 / 0.94 | 20.3 / 56 and 21.1 / 48 |

A twenty times slower pace saved only 28%, because etcd batches by itself once it is busy. Putting every host's commit on
the same beat of the wall clock saved another 15 to 30% at no cost in latency, since they then share an fsync. (At 1 ms it
saved nothing: 1.91.) I kept that, at 10 ms. None of it touched the stalls.

**The cause was bbolt.** Three things, in order of size:

1. etcd 3.4's free list is an array that is searched for every large value. Later versions use a map. With the map and a
   10 ms backend batch, commits over 35 ms fell from about 330 to 60 in the same 95 s.
2. A leaf holds two to four values however large they are, and is rewritten whole when one changes. Every commit wrote a
   tiny head revision *between* two large log values, so compacting the heads rewrote the log. The design's "a key a
   batch" had also become nearly a key a record: 13 steps a commit over 16 shards. Now a commit that only appends leaves
   the head alone and is guarded by its log key's absence as well. The design warns that absence is no guard once keys are
   deleted; it is here, because every commit that deletes also advances the head. That halves the keys.
3. A fold went out as transactions of 900 KB, and a trim as one delete of thousands of keys, and every other host's commit
   waited behind them. Chores now ride along 64 KB at a time, and trims take 200 keys.

**What earned nothing:** 24 shards for 64 (p99 459 against 275 ms, on a noisy node); folding every 120 s (p99 61 against
37); 16 KB chunk parts (16% fewer disk writes, no better latency). `ledger.md` has the compaction settings.

Each member still wrote about six times the payload. [folding.md](folding.md) continues from here. The cure would be never to copy a young journal: trim the log by
age, and fold only what is older than a turn. It costs a longer read at a takeover.

## Garbage collection

Collecting the young generations five times a second took 3.4 s of a host's 27 s under `no-op`, and freed 270 objects. The
cost is in visiting survivors. Now each period's objects are frozen, which takes constant time, and one period in 25 is
looked at; if that finds cycles, as a user's code may make, every period is looked at until it stops paying.

## Other things

- aiohttp's client was over half of a model controller's time. `engines.md` has its replacement.
- The log is compressed. On the stand-ins' text zstd level 1 takes 2 ns a byte for a ratio of 1.7, and the negative levels
  gain nothing at all, since they skip entropy coding. etcd spends about 25 ns on each byte.
- **Wrong guess: huge pages.** A host's profile is flat, with its samples on the first touch of each cold object, so I
  tried glibc's allocator with huge pages, with and without Python's own allocator. Steps a CPU-second, two runs each:
  3,650 and 3,820 as it is; 3,590 and 3,620 on malloc alone; 3,740 and 3,850 with huge pages. Not kept.
- Chats that open with the same long message share one copy of it, on hosts and in controllers, and a controller remembers
  10 bytes for each token of cache, not 16.
- Listing 100 of 45,000 sessions scanned them all in Python, 70 ms. It now sorts ids in C and filters lazily.
- A fan-out of 10,000 stalled its neighbours for 0.7 s. Children now start 200 at a time.

`docs/benchmarks.md` has where the figures stand.

## Where it ended

Memory did not reach its target. A working session costs its host about 1 MB: its agents' chats, the same tool results again in their
journals, and the workload's own decoded plans. Dropping journal values once they are folded would save a quarter of that.

The full collection's threshold of 16 million new blocks was meant for leaks, and live growth reached it in `all-busy`
(`scaling-out.md`). Growth that comes with a new high in a host's work is now excused. `all-busy` was not run again after that.
