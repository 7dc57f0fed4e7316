# A blob server that keeps up, and a member that catches up

On 28 machines a blob server stopped at 590 files a second with its disk half idle, deletions starved its writes, and an empty member copied from one peer at 55 MB/s while it pushed that peer's etcd out of the page cache. The figures here are from `benchmarks/blob_store.py files` and `copy`, on one 32-core machine that others kept at a load of 16 to 34, with one ext4 disk. Plain files alone varied from 2,000 to 4,500 a second between runs, so trust only the large differences.

## Writes

The limit is eight processes that each write a file of 20 KB, and sync it and its folder. The load is 128 writers over 4,096 folders, which also delete what they wrote.

| Three runs each, in turn | Files a second | Put p50, ms | p99, ms |
|---|---|---|---|
| Before | 527, 560, 654 | 222, 217, 186 | 446, 364, 305 |
| Now | 1,777, 1,498, 1,107 | 70, 81, 116 | 131, 195, 246 |
| Plain files, in those six runs | 2,338 to 3,862 | | |

Three things changed.

1. **No lock is held across a system call,** apart from one of 256 that orders a file's rename against its erasure. The store's one lock was held across every rename and unlink, so each handed the interpreter to threads that could only wait.
2. **Small writes that wait go together** (`blobs/groups.py`).
3. **One deletion runs at a time.** It only changes memory.

The first and third, without groups, are about the last row below. Each row is one run of 3 s.

| Writers at once, and the longest turn | Files a second | p99, ms |
|---|---|---|
| 1, 0.2 s | 1,162 | 151 |
| **2, 0.1 s** | **2,086** | **98** |
| 8, 0.02 s | 888 | 460 |
| 32, 0.05 s | 588 | 1,099 |
| 128, 0.02 s, so no groups | 815 | 1,867 |

**I guessed wrong twice.** A profile showed the threads mostly in `fsync`, so I expected more writers to help. They made it worse, since each of a file's nine system calls hands the interpreter's lock over. And my first version let a *waiter* give up after 20 ms. A test with a hung disk showed that hung writers then cost every later write 20 ms for good. Now the *writer's* turn lapses.

**Not built.**

| Design | What it could give | Why not |
|---|---|---|
| One `syncfs` for a group | 5,500 files a second against 3,000 with `fsync`, in a bare loop of two threads and groups of 64 | It waits for every other program's dirty pages on that disk, and reports errors only on newer kernels |
| A write-ahead journal, with files made later | One sync for a group. Not measured | It writes small blobs twice, and adds a recovery path to the code that must never lose data. A full cell needs about 200 files a second (estimated) |
| No draft and rename | One call of nine | Every power cut would leave files that look damaged |

## Catching up

A member now compares with all its peers at once, and asks each for the next batch that no other is sending (`blobs/copying.py`). A peer lists its names with a generation, which rises every 4,096 writes, and the newest go first. Generations are kept only in memory, so a peer that has restarted shows no order among what it had. A copy's reads, and the daily check's, leave nothing in the page cache. While a peer's live writes take over 50 ms, it rests as long as each such read took.

| One run each: 2.2 GB in 32,500 blobs, TLS, under 150 puts and gets a second | From the member's start until it has caught up | Puts meanwhile, p99 |
|---|---|---|
| Before | 32.6 s | 42 ms |
| Now | 27.9 s | 96 ms |
| One process that copies the files and syncs once | 5.5 to 16 s | |

**That gains little here, and misses the aim of twice the disk's time.** All three members share one disk and one machine, so a second source adds nothing. What stands in the way is the receiver's interpreter. Its main thread was at 100%, with 28% of its samples in waking and switching threads, because TLS gives up the interpreter's lock for each record of 16 KB while eight writers want it. The same system calls alone reach 7,000 files a second. The next step is to copy in two or three helper processes, each with a range of buckets. The gain of sparing the page cache needs members that are short of memory, and was not measured.

## Helper processes

A batch of eight files or more is now written, synced or read by a helper process (`blobs/helpers.py`), which runs the same code as a thread would. The server keeps the rename and its index, so it gives up the interpreter's lock about once for each file in place of nine times. I chose that over copying whole ranges in helpers, since it also serves live writes and the sending side, and leaves one owner of the index.

These are single runs of `blob_store.py --tls files copy`, on an idle machine of 32 cores.

| | Without helpers | With them | The limit |
|---|---|---|---|
| Files a second, and the same with deletions | 1,717 and 1,473, in a run that waited for CPU | 2,204 and 2,102 | 5,100 to 5,400 |
| An empty member has 2 GB in 32,500 blobs, from its start | 27.9 s, above, on a busy machine | 13.3 s | 4.5 s |
| Puts meanwhile, p99 | 96 ms, likewise | 24 ms | |
| [On real machines](production-on-machines.md#the-log-in-frames), MB a second | 84 | about 180 | 260 to 300 |

**On real machines the copy is within twice the limit. On one machine it is three times, and writes are 2.5 times.** The copy's time includes the member's start and its joining. Two groups are still written at a time, which was chosen for threads, so try more of them next.

Those machines showed two more faults.

- **A restarted member copied 13,000 blobs after two seconds away.** A restart forgets what was deleted, so I inferred that it was copying the garbage of another member that had restarted. It now asks the third member which of them are deleted, and passes over those. It was then sound in 8 s in place of 23. It still keeps its own garbage until a sweep.
- **A member with a slow disk grew to 3.7 GB.** Senders bound their calls, but give up after 5 s and send more. The server now refuses writes while 128 MiB wait and one of them has for 5 s. The member then peaked at 2.4 GB, and I do not know which process held the rest.

## Two smaller costs

- **A member that is away** is dialled for each call, and each dial loaded the certificates again, at 1.4 ms. The context is now kept until the files' bytes change, which takes 0.08 ms to check.
- **A first start** stored each model server's first list of models in a change of its own, under one guard, and every node reads the settings again after each change. A node now stores all its servers' lists together. With three nodes of 150 servers in a simulation, each node read the settings 153 times before, and at most 10 times now. It was not run on many machines.
