# Bursts of connections, and uploads that wait

## The problem

[An earlier entry](latency-spikes.md) left two misses of the goal that a neighbour's turn stays within three times its usual p99 of about 100 ms. While 8,000 followers opened, a turn took 314 to 471 ms.
Beside 200 slow uploads it took 2 to 3 s, if one process played both tenants.

The figures are from virtual machines of six cores that ran nothing else, with the cluster on four of them. Such machines differ by up to two times in speed, and from minute to minute. Each figure is one run, and with
under 100 turns in a phase its p99 is the slowest turn. `python benchmarks/noisy_clients.py CASE` repeats the named cases. I found the causes with a timer signal that sampled a node's stack whenever its loop was late.

## Bursts

| Cause | How it showed | Change |
|---|---|---|
| Linux doubles a process's table of files as sockets come. In a threaded process that waits for every core | Six stalls of 20 to 30 ms in `accept`, each with 1 ms of CPU. Sandbox nodes had them too, as they added workers | Every node grows the table as it starts |
| A connection's transport and handler were built before its tenant was known | Turns of about 8 ms for half a second | `api/accepting.py` accepts bare sockets, looks at their first bytes, and builds them on that tenant's time |
| Handlers, heads and closes had a time share each, and each took the others' work as a reason to grow | Long turns with no long call in them | They have one share, and the first 2 ms of other work do not lengthen it |
| uvloop closes every socket that has hung up in the same turn | 130 ms in a row when 8,000 pollers left | Only the hang-up is noted at once. The close waits for its turn |
| Connections whose clients had already left were still built | The kernel's queue overflowed, and a neighbour waited 945 ms for its SYN to be sent again | They are dropped when their turn comes |

The neighbour's p99 in ms, with each row adding to the one above:

| | `followers` | `pollers` | `leavers` | `pipelined` |
|---|---|---|---|---|
| Before | 254 | 229 | 346 | 281 |
| Bare sockets, and the table of files | 385, 238 | 294 | | 281 |
| One time share | 209, 209 | 260 | 221 | 195 |
| The first 2 ms do not count | 112 | 243, 249 | 106 | 189 |
| Paced closes | 134 | 115, 158 | 133 | 222 |

I had expected bare sockets to be the whole cure, and alone they gained nothing. The feedback between the shares hid it. A slice that never grows gave 131 to 189, 191, 119 and 160 ms, but it would starve the requests of a busy host.

A reset connection is still closed at once by uvloop. With TLS the first bytes name no tenant, so all new connections wait in one line.

## Uploads

The neighbour in a process of its own had a p99 of 164 ms, and in the uploader's process 3,034 ms. So the earlier entry was right that the uploader stalled itself, for 2.8 s in `send`.
But the cause was ours to remove. Each upload that waited for room held 4 MB in the kernel, which on loopback is 800 MB of the host's own machine, outside the budget.

A sender's buffer grows with the size of segments, which is 64 KB on loopback, and with the bytes that have been acknowledged. `python experiments/upload_buffers/measure.py` shows both.

| The listener on loopback | The uploader's longest stall, ms | A neighbour in its process: p99, ms |
|---|---|---|
| As before | 2,775 | 3,034 |
| Segments of 32,000, 8,960 or 1,460 bytes | 598, 565, 1,909 | 767, 806, 3,079 |
| 1,460 bytes, and 8 KiB read ahead of a handler in place of 64 | 354, 154 | 541, 151 |
| **The same, and a window of 16 KiB until a handler reads the body** | 228, 99, 109, 140 | 233, 127, 128, 228 |

The window's own gain is within the noise of these runs, and the experiment shows none once the server has begun to read. A loopback connection's window now never passes 64 KiB, which is what a host reads in a turn anyway.
Listeners on other addresses are unchanged, apart from the smaller read-ahead.

I did not build a refusal at once. A client has filled its buffer before any answer can reach it, and a reset would hide the answer's cause.

## Listings

A listing of 5,000 sessions is five stretches of about 30 ms, on two hosts. With two at a time for a tenant at each host, a neighbour's p99 was 263 to 280 ms. With one it is 161 and 181 ms.
