# Large values beside short turns

## The problem

Beside twelve sessions whose tools return 15 MB, another tenant's turns of three 20 ms steps had a p99 of 940 ms, against a usual 100 ms. Beside two sessions that store 500 KB at a time, it was 280 to 500 ms.
`python benchmarks/noisy_clients.py large-results ledger-full middling-results` repeats these. The figures are single runs on idle virtual machines of six cores, except where they say "shared".

## Copies

A value was encoded or decoded whole about a dozen times between a tool and the ledger. One copy of 15 MB takes 1 ms into memory that the process has used before. Into memory that the virtual machine has given back
to its hypervisor it takes 50 to 70 ms. I first blamed huge pages, which made copies six times slower on one machine. On another, small pages were as slow.

`net/bulk.py` takes the large `bytes` out of a message and leaves a mark. They travel beside it in pieces, and the receiver fills each in place. The log and the chunks compress from the value itself, and store the same bytes as before.

| `large-results`, on a shared machine | p99 in ms |
|---|---|
| Before | 943 |
| No whole copy on links, on tools' pipes or in storage | 709 |
| And the receiver paces the pieces | 377 |

The first step gained little because the loop reads up to 8 MB from a socket in one turn, and the page faults had only moved. Pausing the reads would have kept small messages waiting behind the pieces.
So each piece is acknowledged, a sender has at most eight out, and a receiver holds its acks back so that pieces take a quarter of its time. Over a round trip of 80 ms that limits large messages to about 25 MB a second for each pair of nodes.

Large messages to one peer go shortest first, with an allowance for waiting, so that a result of 300 KB waits for one of 15 MB and not for six. I did not measure that by itself.

I did not build a thread that touches memory ahead of the allocator. It would cover every copy at once, but only on glibc, and it could not keep up with a burst.

## The ledger

After that the neighbour's commits were slow, and not the hosts. I guessed at the disk, but a probe beside etcd never waited 40 ms for a sync. Every transaction carried its 200 KB of bulk,
so the ledger was never idle, and a turn's median doubled, which is about 20 ms more for each of its five commits.

`host/storage/pacing.py` now follows a bulky commit with a rest of three times its length, in which commits have no room for bulk. It does so only while some sessions write over 1 MiB a second in records of 32 KB or more,
and other sessions are committing too. A flood that has the host to itself, and any amount of small records, take no rests.

| p50 and p99 in ms | No rests | Rests |
|---|---|---|
| `large-results` | 152, 295 | 96, 164 |
| `middling-results` (100 KB) | 171, 261; 139, 215 | 136, 250; 110, 155 |
| `ledger-full` | 102, 346; 89, 170; 92, 173 | 96, 242; 93, 156; 87, 312 |

The price is that such a flood goes at about a third of its speed beside other sessions, and closing one of its sessions waits for its last record. A fixed limit on a tenant's bytes a second was not built,
since the right number depends on the ledger's machines.

## A ledger that is nearly full

`ledger-full` fills its ledger within seconds, so its p99 is one episode, and the runs above do not show that rests help it. Its slow commits of 30 to 100 ms come in runs, whatever their size.
They fall in the seconds when the ledger is over two thirds full, and so is compacted every second, and just after its sessions are closed. A batch of a compaction is 100 keys, which here is 20 MB.

The second design was a smaller batch. These are the neighbours' p99s in eight runs of each, in turns on four machines:

| Keys in a batch | While it fills | After closing |
|---|---|---|
| **100** | 168, 177, 187, 195, 198, 239, 253, 344 | 120, 128, 172, 175, 217, 228, 232, 373 |
| 16 | 141, 147, 157, 177, 183, 185, 197, 355 | 108, 115, 121, 127, 128, 158, 258, 444 |

The median is better, but one run in eight misses with either. With 16 a pass can handle only about 1,400 keys a second, which [a busy ledger outruns](ledger-tail.md#compaction), so I kept 100.
A batch of 16 with a sleep of 1 ms between batches, in place of 10, gained nothing: 135 to 255 ms while filling and 107 to 352 after closing in eight runs, against 146 to 288 and 101 to 210 in seven.
So compaction may not be the whole cause.

One run in five of the whole case stopped every tenant for 4 s. Closing a session drops its journal, which left its chunks at just over twice its size, so the fold rewrote it whole.
That copy took the ledger to etcd's own limit. In a simulation the ledger went from 74% to 126% of its quota. While its tenant is held back, a session is now rewritten only past four times its size, so that the copy fits in the reserve.

## What is left

- A chat of thousands of small messages is still copied whole when it is first sent. Beside chats of 8 MB (`long-chats`) the p99 was 201 and 229 ms.
- Loading a session from the ledger copies each large value once.

*The pieces in the log and the rests have since been removed: see [history-in-blobs.md](history-in-blobs.md).*
