# Gateway requests that are not stored

## The problem

Every request was a message, a call and an event: three commits in a row. Beside `smg` it took 15 to 20 times the CPU, and added 31 ms where `smg` adds under 2. With no `X-Session-ID`, each request was
a new session on any host, so chats lost their servers. Yet a request with no idempotency key can never be asked for again, so storing it buys nothing.

## The roofline

A router has one process on the path. Stoker needs two, since pacing and the cache's state belong to a server's controller. So each request and each token costs two reads and two writes where `smg` has one of each,
unless the middle hop is batched. In profiles of 200 streams, the event loop and socket writes were about two thirds of both processes. That puts the floor near 1.3 to 2 times `smg` for small things, whatever the language.

## The path

| option | why not |
|---|---|
| Hosts call engines themselves | No pacing, no slots and no cache state, which are the reasons to use Stoker |
| A second dispatcher for these calls | Retries, moves, lost instances and reconciliation would be written twice |
| Forward each request to its session's owner | A third process for every body and token, and a second host whose death ends the call |

So the host that takes a request makes an ordinary step of it, in a session that exists only in memory. Each host process has a private shard for these steps. No host takes that over, so a node drops its steps after 10 s of silence.
That deleted the announcements by which hosts aborted a dead host's calls, which listed every working session at each start.

## Finding a chat's server from any host

| option | why not |
|---|---|
| Hash the chat to a server | It ignores load, and every move would be undone |
| Name a chat by its first messages | Parallel samples and few-shot prompts open alike, and would pile on one server |
| Ask an owner | A round trip for each request |

Each host keeps a table from the digest of a chat's last request to its name and server, and sends its changes to the others in batches. The next request begins with that one, so it finds the entry, and only its new messages go to the controller.
A controller checks the digest, so a wrong entry costs only time. Every host hears of every call, which will not suit hundreds of hosts; that was not measured.

## Two mistakes

- I first kept admission in that table too. A restarted host, or a session that mixes keyed and plain requests, would then refuse a chat that was under way. Now any request that holds a reply is let in, which needs no memory.
- A drain did not count these calls, so a rolling deploy by the manual cut them. It now waits for them, and the host sends new ones away.

## What each change gains

`benchmarks/gateway_calls.py`, one run each, on a 32-core machine at a load of 30 to 45. CPU is the whole cluster's, and `smg`'s beside it is in brackets.

| | 2 KB, ms | 80 KB, ms | 2 MB, ms | a token, µs | added at 2 KB, ms |
|---|---|---|---|---|---|
| stored, with the earlier policy | 10.4 (0.51) | 21.5 (1.5) | 447 (27) | 385 (71) | 31 (1.7) |
| direct, with `sticky` | 0.85 (0.44) | 2.9 (1.6) | 42 (29) | 184 (62) | 3.5 (1.3) |
| the same, with eight servers in place of two | | | | 166 (61) | |
| and tokens gathered for 10 ms | | | | 146 (65) | |
| and the default policy | 1.4 (0.51) | 3.3 (1.7) | 63 (28) | 143 (55) | 3.6 (0.8) |

Gathering gained less than I expected: 118 to 101 µs in the two processes. The engine's socket is still read, and the client's written, once for each token. The idle ledger is 40 µs of each token at this rate.
With 1,000 streams, where the stand-ins were saturated, a token took 70 µs against 44. The profile of a small request is flat: no line of Stoker's own has over 5%, and that one is a socket write.

Not built: skipping the messages that a host has read before. It would spare most of the 11 ms of reading 2 MB, but only for chat completions, and the agents with long chats use the other two APIs.

## On `gpu-trace`

Scale 0.04 and a drain of 1,500 s, one run each. About 3% of the turns were unfinished in each, so p99 is a lower bound.

| | seed | slowdown p50 / p99 / p999 | short steps |
|---|---|---|---|
| simulated, default policy | 7311 | 2.06 / 7.9 / 20 | 1.38 |
| with no advice to servers between calls | 7311 | 2.12 / 8.8 / 18 | 1.58 |
| with tools' results marked, so that a turn's progress is known | 7311 | 2.02 / 9.1 / 22 | 2.90 |
| with no gate | 7311 | 2.06 / 9.8 / 27 | 1.34 |
| simulated, `sticky` | 7311 | 1.84 / 8.8 / 45 | 2.13 |
| simulated, default policy | 7312 | 2.01 / 8.3 / 17 | 1.32 |
| real processes at speed 3, **invalid** | 7312 | 2.16 / 14.1 / 111 | 2.46 |
| `smg` beside it | 7312 | 1.78 / 8.5 / 38 | 2.36 |

The policy changed a little between these runs, so the rows for seed 7311 do not rank the variants. I had expected knowledge of a turn's progress to help, and it did not.
In the real run the stand-ins fell behind, and the door refused new sessions 14,000 times, mostly while the fleet was cold. The simulation refused none, and the cause of the difference is not known.
The gateway's turns are single calls, so the door never sees one that could bear a wait at the gate. That is the first thing to try.

## The final cost, beside `smg`

These are requests with no idempotency key, beside `smg` 1.13.0 on the same four cores of a busy AMD EPYC VM. Stoker's CPU is that of a whole cluster with two hosts and three ledger members,
which takes 0.3 cores when idle. Figures are medians of `python benchmarks/gateway_calls.py --seconds 3 --repeats 3`, with ranges.

| | Stoker | `smg` | target |
|---|---|---|---|
| CPU for a request of 2 KB, with 64 clients, ms | 2.8 (1.5 to 3.6) | 0.53 (0.52 to 0.56) | 3x: **missed** in two runs |
| 80 KB, with 32 clients | 3.1 (3.0 to 4.3) | 1.6 (1.6 to 1.8) | 3x |
| 2 MB, with 8 clients | 66 (59 to 158) | 31 (28 to 32) | 3x: **missed** in one run |
| CPU for a token, with 200 streams, µs | 157 (149 to 157) | 71 (66 to 73) | 2x: **missed** |
| Added latency at p50 for 2 KB, with one client, ms | 4.2 (4.0 to 4.3) | 0.9 (0.7 to 1.5) | 5 |
| 80 KB | 5.6 (5.5 to 5.9) | 3.1 (2.5 to 3.1) | 5: **missed** |
| 2 MB | 44 (36 to 45) | 31 (30 to 31) | 5: **missed** |

The models in the request rows take no time, which misleads the default policy. In the two worse runs at 2 KB it refused some new chats, and at 2 MB the slowest requests took up to 4 s.
A request of over 64 KiB holds room in its host's budget until it is answered.

The gateway has not shown a gain over `smg` in the slowest turns. On `stoker bench gpu-trace --scale 0.04 --speed 3 --seed 7312 --set run.drain_s=1500 --set load.trace=FILE`, p99 slowdown was 8.5 with `--peer smg`.
With `--peer gateway` it was 14.1, in a run that was **invalid** because the stand-ins fell behind. Simulated, it was 8.3.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

The gateway turns each API's request into a chat completion. One with an idempotency key is a message to a built-in agent. Any other is a *direct call*: the host that took it makes it a step that is never stored,
and hands its result to the client. Direct calls belong to a shard that is private to that host's process, and a node drops them once the host has been silent for 10 s.
