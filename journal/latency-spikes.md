# The last spikes beside a noisy tenant

## The problem

A neighbour's turn of three 20 ms steps usually takes about 90 ms, and the goal is a p99 within three times that. After [the hosts had learnt to share their time](noisy-clients.md),
load scripts still showed single turns of 0.35 to 2.9 s.

I put a heartbeat of 10 ms on the event loop of every node, and on that of the script too. A thread sampled the stack whenever the beat was late. All figures are from real processes on four cores
of a shared machine, whose load average was 18 to 46 unless I say otherwise. They are single runs of throwaway scripts, and with under 100 turns in a phase the p99 is the slowest turn.

## Most of the spikes were the script's

One process played the neighbours, made the noise and read the nodes' memory, so its own stalls counted as the neighbours' latency.

| spike | where the time went | p99 in ms without that stall |
|---|---|---|
| 2.4 to 2.9 s as 200 uploads of 16 MB begin | The script spent 2.3 s of CPU in `send`. No turn of a host's loop took over 60 ms | 135 (at most 177), with the uploads in another process |
| 1.3 s after a full tenant's sessions are closed | The script waited 1.5 s for `stoker status` with a blocking call | 101 to 139 over the following 55 s |
| 480 to 545 ms on closing a fan-out of 20 x 9,999 | `psutil` stalls the script twice between phases. The host has two stalls of its own, of about 37 and 75 ms | 160 and 141 |
| About 350 ms while a tenant fills the ledger | The same `psutil` stalls, and a busy machine | 187 and 178. At a load average of 75 to 83, 336 and 171 |
| 203 to 522 ms beside a flood of tiny events | I found no turn of a host's loop over 50 ms, and did not see the larger figures again | 208 (at most 239) |

Each `psutil` stall took 50 to 300 ms. They gave even a baseline with no noise a p99 of 314 ms. While the fan-out runs, the p99 is 188 to 240 ms, and the cluster's four cores are nearly full.

My wrong guesses were garbage collection for the fan-out and etcd's compaction for the ledger. Neither showed in those cases. A young collection does take 55 to 68 ms when 4,000 followers have just opened.

## One was real: the kernel's queue of new connections

With 8,000 followers opened from another process, a neighbour's turn still took 1,059 ms. That looks like a lost SYN, but the kernel counted no overflow, and no turn of the loop took over 70 ms.
Requests on a kept connection took at most 93 ms, and those on a new one up to 898 ms. The neighbour's client had needed one more connection, and had waited behind 4,000 others.

That queue is first come, first served, so no tenant's share applies to it. A host accepted 16 connections in a turn, and had 3 ms or more in that turn to read their requests. So it served nearly all that
it accepted, and the queue emptied only as fast as requests were served. Closes had the same allowance, and gave a run of turns of about 25 ms.

Now a connection's first request and its closing get 0.5 ms of a turn, or a tenth of its other work, and a host accepts 32 in a turn. The waiting moves into the host, where it is per tenant.
Later requests on a connection are paced as before. A cluster without tokens keeps its long slices.

Each figure is the worst of one burst of 8,000, in ms, and each run has three bursts:

| | opening: a request on a new connection | opening: a turn | closing: a turn |
|---|---|---|---|
| before | 898, 665, 689; 171, 54, 128; 413, 359, 246 | 940, 292, 212; 194, 146, 204; 228, 192, 139 | 262, 335, 355; 194, 244, 235; 198, 245, 275 |
| the small slice, 16 accepts | 399, 608, 158 | 568, 272, 139 | 191, 124, 120 |
| the small slice, 32 accepts, half of other work (load 55) | 176, 73, 74 | 358, 247, 217 | 105, 179, 155 |
| **the small slice, 32 accepts, a tenth** | 70, 74, 65 (load 64); 171, 27, 37; 206, 205, 208 | 207, 272, 209; 206, 134, 160; 471, 314, 219 | 117, 126, 122; 121, 100, 99; 145, 117, 167 |
| the small slice, 64 accepts, a tenth | 89, 54, 83; 314, 43, 49 | 243, 222, 298; 419, 233, 226 | 116, 136, 142; 152, 174, 101 |

The small slice alone halves the turns during closing. It takes the extra accepts to shorten a new connection's wait. They also make the loop's turns longer, so a neighbour that needs no new connection
gains nothing while the crowd opens, and may lose a little. The runs cannot tell 32 from 64, or a tenth from a half. At a load average of over 70, turns took 300 to 640 ms both before and after.

Accepting is now quicker than serving, so a flood of connections that close at once could grow the host's queues without end. A closed connection therefore withdraws its waiting request, and past
10,000 waiting closes the next is cleaned up at once.

## What is left

Later entries take these up: [bursts and uploads](connection-bursts.md), [large values](large-values.md) and [fan-outs](brief-steps.md).

- In two of nine bursts, a turn during the opening was still over three times the usual, at 314 and 471 ms. An accept builds a transport and aiohttp's handler before the tenant is known.
  Accepting bare sockets, and building those on the tenant's time, should cost much less. I did not build that.
- I tried freeing a closed fan-out's futures 2,000 at a time. The host's longer stall went from 78 to 67 ms in one run each, and the neighbours' p99 was 141 ms without it and 234 ms with it. I dropped it.
- A 16 MB value is still copied whole at each hop, for 45 to 80 ms each time. Beside 200 slow readers of one, the neighbours' p99 was 253 and 292 ms, and their slowest turn 305 ms.
