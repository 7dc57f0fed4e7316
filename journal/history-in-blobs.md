# History and large values in blobs

## The problem

Real coding sessions hold 0.4 to 2 MB of chat. All of it went through etcd, whose 8 GiB shut the door at about 11,000 such sessions, and whose members wrote 5 to 17 times what they stored.
Record pieces, turns at the room for bulk, [rests between commits](large-values.md) and [the log's stretches](folding.md) all existed to push large bytes through consensus.

This entry is about the hosts' half: what goes into blobs, and when a blob may be deleted. All figures are from one shared 32-core machine with one disk, at a load of 25 to 60, and are single runs unless they say otherwise.
`benchmarks/real_size.py` repeats them.

## What is stored where

| Question | Options | Chosen |
|---|---|---|
| What stands for a large record in the log? | only its name; or the record without its values | The second. A new owner sorts the log, counts live sessions and drops dead steps without fetching anything |
| What does a compaction do with it? | copy it into the chunk; make it a chunk of its own; keep its name inside the chunk | The last. Copying doubles the writes, and a chunk of its own cuts the small records around it into tiny files |
| A tiny session? | always a blob; in its row; in a key beside its row | The key, up to 2 KB. A million one-call sessions a day would be a million files with three syncs each, and rows are all in hosts' memory. The code to read such keys had to stay for old data anyway. I did not measure the first option |
| How much of the log stays? | as much as the working sessions hold; nothing | Nothing. The stretches saved about 60% of the copying, which mattered while the copies went through etcd |
| How do old chunks move? | load each session and compact it; copy the compressed bytes | Copy. It decodes and replays nothing, and the row keeps its age and its evidence that the session was at rest |

## When a blob may be deleted

Two rules need no clock. A name that a landed commit has dropped never returns, so deleting it is safe at any later time. And an unnamed blob of this epoch or an earlier one is garbage, unless this host has it under way.

I first meant hosts to read a backup's pin after each freeing commit. Members keep deleted files readable while a backup runs, so hosts need not know of backups at all.

Three things were nearly wrong:

- The sweep first listed the store and then looked at the rows. Losing a shard clears its rows in memory, so only the task's prompt cancellation kept it from deleting every blob of the shard. It now takes the rows first. I saw this while writing a fault that delays that cancellation.
- A rewrite was put off for every tenant while any was short of space, so a row's list of names had no bound, and could have passed a transaction's limit. Only the held-back tenant is now spared, and only up to 1,000 names.
- Small ended sessions were rewritten whole, as before. With their large records already in blobs, that doubled them, and took a simulated store to 121% of its quota. A small session is now written whole only while it has no blob.

## Showing that the checks can fail

Clients seldom notice a wrongly deleted blob in a short run: the store keeps it for a while, and the session is still in memory. So the simulation watches every ledger write and every call to the store (`tests/sim/custody.py`).

| Removed, in the simulation | Caught |
|---|---|
| the write before the commit | yes, by `tests/sim/test_mutations.py` |
| the wait for the commit that frees a blob | in 14 of 18 seeds |
| the sweep's regard for blobs under way | in 3 of 16 seeds |
| the wait until the log no longer names a blob | not in the few dozen seeds that I tried. Trials delete no session, and otherwise the window is tiny |

That checker raised one false alarm. It searched raw bytes for names, and zstd had left a well-formed piece of one in a compressed batch. It now decodes each value.

On real processes the audit's probe `hosts_and_their_blobs` stretches the windows to seconds. It lost 8, 14, 8 and 8 of its 16 sessions without `blobs-first`, `chunks-first`, `blobs-under-way` and `blob-epochs`, and none with all four.
Its first two sabotaged runs passed, because a probe's own copy of Stoker was made from the unsabotaged source. That was true of every hurried probe. A third passed because my wait after a write was as long as the wait before it.

## Idle shards

A shard used to write its usage and its uptime every 40 s, and had a timer for each second. With 4,096 shards that is too much.

**Uptime** is now one number in each ledger. Hosts add to it by compare-and-swap, so several add no more than one. A row is dated with an upper bound of it and aged with a lower bound, so expiry is a few seconds late and never early.
A count for each host, with an offset in each head, would be exact, but needs dead hosts' counts to be kept and cleaned up.

**Usage** is one key for each host. [Carrying it in beats](ledger-space.md) had been refused, because a dead host's shards would count for nothing. So the key lists its shards' epochs, outlives its host, and counts for less as others report those shards.
**What failed:** hosts read each other's keys at most every 100 ms, as before. The log's room had limited a writer's speed, and blobs do not: in a simulation two hosts filled a 12 MB store to its hard limit within that gap. They now read as soon as they have grown, and the same run stops at 76%.

## Fairness between shards

I deleted the turns at the room for bulk, and gave each shard an equal part. But every shard may add one record of up to 32 KB, so with many shards a flood of such records made rounds of 900 KB.
In a simulation with 256 shards, 60 writers and a ledger of 5 MB a second, a quiet session's turn took 0.73 s. A full round now leaves out the shards that have only bulk, which keep their places. The turn takes 0.19 s, and the flood 6% longer.

## Memory

A journal entry points into the chat's copy of its text. That worked only for the last eight tool results before a prompt. For 1 MB of text a host held 1.65 MB if twenty files were read at once, and 2.07 MB if a client had sent it. Both are now 1.04 MB.
The agent's own variables, and text that it has added to a chat but not yet sent to a model, are a further copy in its worker.

## 40,000 sessions of 2 MB

One member, five hosts, 200 sessions filling at once, and about 20 new ones a second for 33 minutes. Three members would not have fitted the disk.

| Sessions | etcd, MB | Of which rows | Blobs, GB | The member wrote, GB | Hosts' and their workers' memory, GB |
|---|---|---|---|---|---|
| 4,000 | 126 | 6 | 2.1 | 5.3 | 9.4 |
| 12,000 | 87 | 18 | 6.2 | 16.5 | 9.3 |
| 20,000 | 129 | 30 | 10.4 | 27.8 | 10.7 |
| 28,000 | 225 | 42 | 14.5 | 39.1 | 9.5 |
| 40,000 | 263 | 60 | 20.8 | 56.7 | 8.8 |
| All evicted | 124 | 60 | 20.8 | 57.0 | 7.5 |

So etcd is not quite flat: a row is 1.5 KB, nearly all of it names. The rest follows the rate of writing. Memory follows the sessions of the last two minutes, and the processes give little of it back afterwards.
Each of these sessions had one turn. One that grows slowly is rewritten every 16 chunks, which writes more, and I did not measure that. With three members and 400 sessions, a member wrote 3.4 times what it stored, start-up included.

Waking one took 73 ms at the median and 157 ms at p99, from the message to the answer, five a second. The page cache was not emptied first.

## Large values and floods

A turn whose tool returns 16 MB took 0.56 s at the median in one run and 0.40 s in another. Compressing it takes 60 ms, in slices on the host's loop. Four zstd threads took 45 to 74 ms on this busy machine, so I kept the slices, which also run in the simulator.

| A tenant floods with results of | Another's turns of 60 ms alone, p50 and p99 | Beside it |
|---|---|---|
| 16 MB | 94, 110 | 102, 248 |
| 500 KB | 96, 114 | 103, 209 |
| 30 KB | 93, 112 | 106, 187 |

Only the flooding tenant was paused. The p99s miss three times the service time. Each includes ten calm seconds after the pause, so the flood itself is somewhat worse. I have not found how much of that is the one disk under three members, and how much the hosts' loops.

I first took the simulated form of this issue for fixed, but its test charged only the ledger's writes to the disk. With blobs on the same disk of 5 MB a second, a neighbour's step of 0.2 s takes over 2 s, which is worse than with the old rests.
So pacing came back, in three lines. A host writes one of a tenant's records of over 250 KB at a time, and then rests for three times as long as the write took. The simulated neighbour now stays within 0.6 s.
On real processes the neighbours' p99 became 169 ms beside 16 MB results, and 126 ms beside 500 KB ones, whose flood ran at half its speed. The machine was calmer by then (99 and 108 ms alone), and the second had a quarter of the quota, so not all of that gain is the rests'.
Records of 32 to 250 KB are not paced.

## Why short steps are late in `real-size`

The first run on real processes gave right answers, but short steps had a p99 of 15.8x, and one turn stalled for 259 s. Storage is not the cause: the scenario overloads its model servers' caches, and the rig, which has no storage, shows the same.

Each row is one run of `stoker bench real-size --scale 0.005 --keep`, which has 200 sessions and two model servers, on seed 1. Times are in scenario seconds.

| Run | Short steps, p99 | Longest stall, s | Slowdown, p99 | Prefill done, over that needed |
|---|---|---|---|---|
| Real processes, `--speed 10`, at a load of 6 to 24 | 24.4 | 345 | 3.09 | 2.35 |
| `--rig` | 14.9 | 164 | 1.78 | 2.35 |
| `--rig --policy sticky` | 48.4 | 58 | 2.06 | 2.69 |
| `--rig --scale 0.015`: 600 sessions and six servers | 12.6 | 344 | 2.76 | 2.28 |
| `--rig --set models.instances=800`: twice the servers | 4.51 | 11 | 1.10 | 1.85 |
| `--rig --set models.cache_tokens=26214400`: ten times the cache | 1.87 | 2 | 1.02 | 1.01 |

**The overload.** A planner's chat is about 139,000 tokens, so a server's 100 sessions need five times its cache. A miss costs 7 s of prefill, and can come twice in a turn: at its start, and when the planner gathers its agents' results.
The report's roofline counts only the prefill that perfect caches would need. So it names the sandboxes' slots as the limit, and promises twice the throughput.

**The stalls.** In the rig, the longest are new turns at the gate. On real processes the longest was a gathering step, which the gate does not hold. It was queued for 344.5 s, and had 0.2 s of overhead, which is where storage would show.
No step of that run had more than 3.5 s of overhead, or 351 ms by the wall clock. On the server that I traced, queued cold prompts left one at a time, about every 14 s.

**The short steps.** The worst 1% of short model steps are mostly small, warm prompts that need 0.2 s. They wait 5 to 7 s inside the engine, which is about one whole cold prefill.
So slicing does not protect them, and the policy has a share in the miss:

- In the rig, `Pacer.is_overdue` gives up on slices. A cold chat with little new text counts as a short step, so the rest of it goes whole, however long that is. Allowing that only for the last 2 s gave short steps of 9.1, a stall of 212 s and a slowdown of 1.81. Never allowing it gave 9.9, 235 s and 2.00. Neither comes near 3x, and I tried neither on another scenario, so I kept neither.
- On real processes there was almost no slicing: 5 requests that only warmed a cache in the measured window, against 1,877 in the rig. A slice is 15 times as long as taking in its request, and `--speed 10` makes that real cost look ten times larger. That is my guess at why the real run is worse. I have not checked it at speed 1.

I also guessed that a host ended the turn when its last child ended, so that the gate took the gathering step for a new turn. A trace of a small `--sim` run showed no such split.

Nothing was changed. To judge storage with this scenario, give it the larger cache, which I have tried only in the rig. As it stands, it is an overload in which admitted sessions' short steps miss the promised 3x.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

About once a minute, and sooner under a heavy load, a shard **compacts**: it writes each session's new records as a blob, called a chunk, and trims the log. A large record is not copied, since the chunk keeps its name. An agent's journal is dropped once its result has committed, and an object's snapshot once a later one has. A session is rewritten whole when half of what it stores is dead, or when it has 16 small chunks. Compacting and loading work on 250 KB at a time. A shard with no session in memory writes nothing until one expires.

A host deletes blobs in two ways, and neither depends on a clock:

- It deletes a blob once a commit that no longer names it has landed. No name is used twice, so a late delete is harmless.
- A **sweep** lists the shard, and deletes the blobs that nothing names and that its host is not about to commit. A name holds its writer's epoch, and those of later epochs are left. A shard is swept a minute after a takeover, every ten minutes while it is used, and every few hours otherwise.

While the blob store cannot be written, large values wait and the log grows. While a blob cannot be read, its session answers 503. Chunks that an earlier release left in etcd stay readable, and hosts move them to blobs in the background.

A session that has waited for a minute leaves memory, and is replayed when it wakes. If it has warm objects, its row remembers its sandbox until their time is up. Ages are counted in the ledger's uptime, which is the time that a serving host's monotonic and wall clocks have both seen pass. A session is closed after `idle_expiry_s` of waiting, unless it is parked or has a timer or an unread message. It is deleted at the first compaction that comes `retention_s` after its end and finds none of its records in the log, or at once on request. Its events count towards its 256 MiB until a client drops them. Each host adds up what every tenant holds, and refuses or pauses one that holds too much.

Records carry the cluster's time, which is the host's wall clock unless other clocks outvote it. A session whose latest record is over 1 s in the future counts on from that record, and stays in memory while it has a timer.

The spans of an agent's calls, from which timelines are made, are stored in the commit that drops its journal, or a second after its session comes to rest. A replay rebuilds the others.

A shard's owner adds up the usage of the steps that commit, and writes it as a bill: every few seconds, and always before it trims the log or deletes a session. The same transaction notes in the head how far the log is billed, and a new owner counts the rest. One host of the cell adds the bills to the totals.

A shard keeps the tombstones of the last day, but at least 1,024, and at most 16,384 once they are five minutes old.
