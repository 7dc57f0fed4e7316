# A host's budget of memory and load

## The problem

Nothing held a host back until it had fallen behind, and nothing at all looked at its memory. A host that is killed for memory hands its sessions to hosts that are as full as it was, so they are killed too. [The architecture](../docs/architecture.md#a-hosts-budget) has the rules. This entry has the reasons and the runs.

## Memory

`benchmarks/cliff.py memory` first gave three hosts 400 MB each, offered ever more sessions of 0.5 to 8 MB with uneven ids, and killed one host at second 60. The script kills a host that passes its limit, as the kernel would. These are single runs, side by side on four cores of a machine whose load was 60 to 90.

| | Admitted | Refused | Answered | Hosts killed for memory | Largest host |
|---|---|---|---|---|---|
| No budget | 584 | 0 | 128 | 27, and it never recovered | 573 MB |
| With it | 321 | 382 | 321 | 0 | 290 MB |

With the budget, the p99 of a call's delay stayed under 0.8 s. While one host was away, the other two admitted nobody, since each kept room for the loss of the other.

**A process's size says what it has needed, and not what it needs.** Python keeps the memory of sessions that have left. So the host weighs its sessions by their journals and agents, and learns the bytes for each unit of weight whenever the process grows. That was 1.3 to 2.1 here.

**Copies for a standby count as used, but refuse no session.** A host can do without them.

## Load

The load is the time in which the host's loop runs or waits for a core. [That alone is a poor signal](overloaded-hosts.md), because a busy host makes larger batches. So it refuses sessions only once the host also lags by 20 ms, where the older rule waits for 100 ms. Half of a lost host's load counts as inherited. That half is a guess.

## What went wrong

- The script first counted a host's workers three times. Two runs with the budget then ended in kills, and I suspected the standbys before I read the gauges.
- The first meter left out the forker, which holds the imported app.
- A fresh host with one small session had grown by its workers, and so measured 222 bytes for each unit. A large session could then never wake. A review caught that, and the figure now counts for at most 3 there.
- A session that was being read counted for nothing once the next review had passed.

## The second design: nothing passes the budget

The first design could only refuse new sessions. Three things still passed it: a takeover loaded every working session, a working session could grow, and admitted sessions could begin more turns than a core carries. The figures below are single runs on four cores of a machine whose load was 20 to 40. "Before" is `52fc88fb`, with the same script and seed.

### A takeover

An inherited session now reserves its memory before it is fetched, in the same queue as one that wakes. One that gets none steps aside, as one does whose blobs cannot be read. Its shard goes on compacting and evicting, which is what makes the room, and no longer counts as recovering. Otherwise the cell would never have been calm enough to hand that shard to a host that had returned.

| `cliff.py memory`: three of four hosts are killed for 20 s | Admitted | Answered | Hosts killed for memory | Largest host, of 400 MB |
|---|---|---|---|---|
| Before | 686 | 341 | 25, and it never recovered | 513 |
| After | 612 | 612 | 0 | 325 |

**It has a price.** A session that did not fit waited until hosts returned, up to 28 s. In a milder run, with two of three hosts lost, the earlier code reached 373 MB and survived with no wait at all, while the new code held some sessions for 26 s at 303 MB. The gauge counts shared libraries in full and the script shares them out, so the budget is about a tenth more careful than that script's kernel.

I did not put working sessions out of memory, which would have been the general answer. A step whose session is in no table is dropped, so every swap would run calls again.

**Busy sessions kept the others out.** A second tester had 52 sessions take turns back to back after such a loss. The 32 in memory never rested for the 2 s that eviction needs, and the other 20 had no turn in 80 s. Now a message that would begin a turn gives way while any session waits for room, so its session leaves and queues again. A wake also keeps its place when its request times out. All 52 then had turns. That rule first had no bound, and a reader found its hang: a page that polled a timeline kept its session in memory, so the messages that would have ended 19 sessions waited 810 s. Reads no longer keep a session that is giving way, and its message goes on after 6 s in any case.

### Growth

| `cliff.py growth`: 1,202 turns of 0.5 to 8 MB, which cannot be refused | Answered after 240 s | Hosts killed | Largest host, MB | Calls a second once full |
|---|---|---|---|---|
| Before | 298 | 37 | 661 | |
| Fewer turns run as memory fills, the oldest first | 394 | 0 | 389 | 4 |
| **Rations** | 802 | 0 | 384 | 14 to 70 |

**On a seed that I had not tuned on, one host was killed all the same,** at 401 MB. Its heirs took only what fitted, no other passed 354 MB, and all 1,240 turns had ended after 356 s. That run shared its cores with four other clusters. I did not trace it. The likely cause is that every running turn may take one more result, and 150 results of 250 KB are more than the 15% that is kept free.

**Counting turns was my first design, and nearly stopped the host.** Memory was full of turns that had finished growing and only needed time. Holding those freed nothing, and one ran at a time. It also released all of them at once when memory dipped. A ration holds a session only when it grows, so the count is free. A host that is not short gives none, and its steps pay one more test.

**Standbys overshot too.** A new copy was counted only while the host was under half full, so a burst of them took a simulated host from 44% to 92% between two reviews.

### Load

The signal is the median lateness of the host's timers over a second. With no limit, on a host that had a third of a core:

| Load | Lag, ms | A call's delay, p50 and p99, ms |
|---|---|---|
| Up to 0.6 | 0 to 2 | 25, 108 |
| 0.8 | 2 to 4 | 35, 178 |
| 0.9 to 0.96 | 17 to 50 | 290, 1,285 |
| 0.97 and more | 80 to 260 | 900, and up to 54,000 |

So load cannot tell the knee from the cliff, and a call's delay is about ten times the lag. The limit acts at 20 ms. A lower one would hold turns on [the machines of `production`](production-on-machines.md), whose overhead of 62 to 76 ms suggests a lag of 6 to 8 ms with hosts that were three quarters busy.

A turn waits inside the core, with its steps held as a wide fan-out's are. Holding the request would have saved its wake, but a message must be durable when it is confirmed, and a client would have timed out.

| Two hosts on one core, up to 80 turns a second | Calls' delay p50, p99, ms | The worst 15 s, p99 | A turn's start p99, worst 15 s | Admitted | All ended after |
|---|---|---|---|---|---|
| `turns`, before | 549, 30,170 | 42 s | 1.3 s | 4,788 | 167 s |
| `turns`, after | 160, 1,301 | 2.7 s | 32 s | 4,788 | 169 s |
| `load`, before | 74, 1,233 | 2.2 s | 0.8 s | 3,431 | 139 s |
| `load`, after | 83, 534 | 0.8 s | 4.8 s | 3,268 | 138 s |

**The line moves the wait to a turn's start, and costs little throughput.** Calls are still eight times as late as on a calm host. The limit aims at a lag of 20 ms, and a turn in line has still been woken and has a client that polls. Hosts handed shards on in all four runs. Where sessions can be refused, the first design already did most of the work, and the line made some starts later.

- My first rule had a floor of 256 turns and judged each half second alone. On another seed it gave 218 and 3,037 ms, where no limit gave 610 and 40,297. These turns have eleven agents each, so 256 were already too many, and one calm half second raised the limit by a fifth. I changed both together.
- I let a host's line count towards its fill, so that it hands shards on. It then gave them to a host that was as full, and paid for the replays. It now gives only while the others are under 85%.
- The second tester starved a host whose 300 turns all sat in long tool calls. The limit stayed under that count, and a quick turn waited for the builds. A lag now counts only while the host begins 100 steps a second, and the line moves at least every 2 s.

Weighing 8,000 sessions held a host for 20 to 34 ms each second. It is now done in slices, and once in five seconds while under a quarter of the memory is in use.

## What is left

- The results of steps that are already running cannot be held back. The room that is kept for them is a fixed share, and should follow their number and size.
- A session that always has another message waiting never rests, and so never gives way. If such sessions fill a host, the others wait for another host.
- A host that is full of half-grown turns works at a sixth to four fifths of its rate.
- The status of a session that waits for room is a 503, so a client with a short timeout raises.
- The line has not run under `production`, or on hosts with a core each. The thresholds are not tuned.
