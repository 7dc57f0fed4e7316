# Sharing a host between tenants' requests

## The problem

In 0.3.0 one tenant could stop a host with requests that were all within the limits. Two hundred slow readers of one 16 MB event, followed
by 200 slow uploads, took a host to 4.1 GB, and it lost its shards. Nothing bounded the bytes in flight, and nothing divided the loop's time.

`python benchmarks/noisy_clients.py --seconds 6` times one tenant's turns of three 20 ms steps while another misuses the API from a second process.
The cluster, both clients and etcd shared four cores of a 32-core virtual machine whose load average was 15 to 35. Each figure is one run of about 200 turns,
so its p99 is the third worst turn, and a repeat can differ by a factor of two.

| Noise | 0.3.0: p50, p99 in ms | Now |
|---|---|---|
| None | 84, 94 | 82, 95 |
| 1,000 connections asking for a status | 147, 505 | 127, 273 |
| 100 connections with pipelined requests | 171, 277 | 115, 192 |
| 1,000 strangers asking for `/openapi.json` | 96, 8,765 | 121, 237 |
| 16 MB of lists 50 deep | 98, 9,269 | 90, 197 |
| 16 MB of rows | 150, 2,349 | 88, 113 |
| 200 connections sending 32 KB of rows | 165, 489 | 146, 319 |
| 16 MB of text | 247, 1,895 | 89, 142 |
| gzip that holds 64 MB | 85, 30,295 | 96, 126 |
| Chunks of one byte | 7,762, 16,936 | 104, 152 |
| 200 stalled uploads | 1,215, 6,400 | 110, 135 |
| 2,000 unfinished heads of 1 MB | 87, 5,807 | 85, 189 |
| 200 stalled readers | 98, 4,755, and a host deposed | 82, 104 |
| 8,000 followers that come, listen and leave | 101, 2,478 | 103, 299 |
| Timelines of 10,000 futures | 93, 4,722, and a host deposed | 97, 213 |

No case deposes a host now. Five of the 22 kinds of noise were just over three times the quiet p99 in that run, at 292 to 319 ms: the 32 KB rows, the followers,
8,000 long polls, listings of 10,000 sessions, and deep lists that are really stored. That run came before the rest after long stretches and the extra accepts that are described below.

## What each part gains

Each row is the same code with one part taken out.

| Without | Case | p99 in ms | With it |
|---|---|---|---|
| Time shares | status; 32 KB rows; followers | 3,144; 5,430; 1,291 | 273; 319; 299 |
| Shared polls | followers | 358 | 299 |
| Worker processes (a thread instead) | deep lists; rows | 8,332; 2,851 | 197; 113 |
| The budget | stalled uploads | 179, with 934 MB after 5 s | 135, with 504 MB |

Shared polls gain little by this measure. They stay because the owner then holds one poll for each host instead of one for each follower,
and so does not wake thousands in one turn.

## Time

`timeshare.py` drives each handler's coroutine and times every stretch between two waits. That covers the gateway's routes and the service's
work without either knowing. A turn of an agent crosses the loop dozens of times, so what matters is the length of one turn of the loop, and not the share of a second.
Busy tenants therefore get 0.5 ms in each turn. A limit on requests a second was not built: requests differ in cost by four orders of magnitude, and it would idle a host that has one tenant.

The slice grows to half of the turn's other work, or a busy host would starve its requests. Three first attempts were wrong:

- Newcomers took the credit before those who queued could run. They now queue whenever anyone does.
- A debt was repaid by turns, and idle turns take 10 µs, so a 4 ms stretch was followed by no rest at all. A tenant with a queue now repays in real time.
  Beside the 32 KB rows the median fell from 140 and 153 ms to 111 and 109 ms. The p99 was 180 and 198 ms without it, and 146 and 435 ms with it.
- That rest first counted only uncharged time, so a busy neighbour kept the debtor waiting. A test of equal shares caught it.

The owner of a session shares its time between forwarded requests in the same way, since every other host may pass on the same flood. It charges by the count, so that simulations repeat.

Some work comes before any handler. Heads are read 16 KiB at a time and paced by the token that they bring, and closes are paced too. uvloop accepts one connection
in a turn, so the listening socket is duplicated 16 times. Together the token and the copies took a new client's worst wait behind 8,000 connections from 736 and 458 ms to 361 and 369 ms.
What is left is the kernel's own queue, and uvloop closing thousands of reset sockets in one turn. [A later entry](latency-spikes.md) shortens both.

In the HTTP layer alone, against a stub host, a request costs 10 to 40 µs more than the 80 to 175 µs of 0.3.0. A whole request costs a host 1 to 2 ms.

## Parsing

`python experiments/parsing/compare.py` checks 16 MB beside a task that needs 40 ms of short waits.

| Where | Rows: the neighbour takes, ms | Deep lists |
|---|---|---|
| On the loop | 2,688 | 2,179 |
| On a thread, as 0.3.0 did | 405 | 1,888 |
| **In a worker process** | 56 | 61 |

A thread fails because each call into C holds the interpreter's lock, and the loop must win it back at every step. Slicing would need an incremental parser, which msgspec lacks.
A worker costs about 25 MB and a start of 0.1 to 0.3 s, so it is kept for ten minutes.

Finding repeated keys is new work. A scan that builds no value takes 0.9 s for 8 MB of rows, so it is the fallback. Most values are parsed, written again and compared by their count of colons, which takes 0.3 s.
Large values pay for this. In `python benchmarks/interfaces.py values`, at a load average of 60 and with the workers' starts included, sending and reading 1 MB of small objects went from 146 to 326 ms, and 8 MB from 1,140 to 1,731 ms.

We had guessed that a copy of 16 MB was too cheap to matter. On this machine it took up to 70 ms, because the memory was fresh. So bodies are joined on a thread,
and replies are written from the session's own bytes. A message between hosts is still copied whole, so a tenant has one huge message in flight to each host, and rests between them.

## Memory

A body reserves its stated length before it is read. Charging bytes as they arrive would be kinder to tricklers, but 200 uploads would each hold a part and wait for the rest,
and only one at a time could then finish. Spooling to disk only moves the bound. Neither was built.

A tenant may hold no more than is left free, as switches share their buffers. That needs no count of tenants, and always leaves room for the next one.
A stalled client keeps its room for 30 s, but for only 2 s while its own tenant's requests wait. It never loses it to another tenant.

A reply's size is not known until it is made. Reserving the largest for each long poll would allow a dozen polls. So the owner answers `Oversize` past 64 KiB, and the asker makes
room and asks again, which costs a large forwarded reply one more round trip.

What stays outside the budget is up to about 200 KB for each connection, which only the limit on connections bounds.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

Every request's handler is timed between its waits. In each turn of the loop, the tenants that have requests waiting share 0.5 ms, or half of the turn's other work if that is more. The owner of a session does the same for forwarded requests. A new connection is accepted as a bare socket, and is set up on the time of the tenant whose token is in its first bytes. Closing is paced in the same way.

Bodies and replies of over 64 KiB reserve room in a budget, and an owner sends a large reply only to a host that has made room for it. JSON that is slow to parse goes to a worker process. All who wait at one host for the same news of a session share one poll.

| What is shared | How |
|---|---|
| Time | Tenants that have requests waiting get equal parts of the host's time for requests. Callers with no valid token share one part. |
| Memory | Bodies and replies of over 64 KiB share 512 MiB on each host. A tenant may hold no more than is left free, which is about half if it is alone. Its other large requests wait, and `stoker status` names the tenant. Smaller requests never wait for memory. |
| Parsing | JSON that would take over about 5 ms to check goes to a worker process, as does a long timeline. A host starts up to four, and a tenant uses one at a time. |
| Listings and timelines | A host gathers one listing and four timelines of a tenant at a time, and rests after long ones. |
| New connections | They are set up on the time of the tenant whose token is in their first bytes, so a burst delays only that tenant. With TLS they all wait in one line. |
| The ledger | While sessions write over 1 MiB a second in values of 32 KB or more, and other sessions are at work on their host, those values get about a quarter of the host's time at the ledger. |
| Fan-outs | A session that ends over 500 tool calls a second of under 10 ms each has only 32 in flight while other sessions are at work on its host. |
| Sockets | At the limit on connections, a new one takes the place of an idle one of the tenant that has most. |

Without tokens every caller is the same tenant. `python benchmarks/noisy_clients.py` measures one tenant's turns beside each kind of misuse.
