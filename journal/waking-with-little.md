# Waking with little

## The problem

A [restart at each turn](restart-at-each-turn.md) frees the journal, but events stay, and so do the timeline and the ids of past messages. Loading a session read them all. A small chat woke in 0.025 s after 100 turns and in 0.59 s after 10,000.

Compaction had a second fault, which cheap restarts exposed. Each compaction added a chunk, and a session with too many was rewritten whole. A chat of 2 MB that is evicted between turns was thus written again every 16 turns.

## What was built

**Old events and timelines go to segments** (`host/shards/archiving.py`). These are blobs that the session's row names and that loading skips. Only a reader of old events or of the timeline fetches them. A rewrite seals them once they outweigh half of the rest. The last 32 events stay, since a client that comes back reads from among them. So does everything from the oldest open question on, because an answer changes how its event reads.

A session that has never restarted has its whole past to replay, so it gains less. It is sealed only once its old events and timelines outweigh half of the rest, and never in passing.

**The ids of messages stay loaded, but packed** (`host/storage/old_ids.py`). Every new message is looked for among them, so a segment would have to be read at each turn. At 16 bytes an id, 10,000 turns are one value of 160 KB, which costs a copy to load and a `bytes.find` to search.

**Small chunks merge with their neighbours.** When a session has 12, the new one takes in each earlier one that is no larger than all that follows it. A model of the rule, with additions of equal size, gave these times that a byte is written:

| Most chunks | A chunk is taken up to this many times what follows | 400 additions | 2,000 |
|---|---|---|---|
| 12 | 1, as built | 3.5 | 4.7 |
| 8 | 1 | 3.7 | 5.8 |
| 12 | 0.5 | 3.7 | 21 |
| 12 | 2 | 4.2 | 5.6 |

Segments merge by the same rule.

**A session wakes while its sender asks for the generation.** A new handle's first message takes two requests, and the first waits for a commit. It now says that a message follows, so the load and the replay overlap that commit and a round trip. A test shows the overlap. My runs of `production` were too short of CPU to show its size.

## Figures

A small chat with every event kept woke in 0.031 s after 10,000 turns, and in 0.030 s after 100. The target is that they be equal. Those are medians of 31 wakings in one run of `waking.py events:10000:restart events:100:restart`, on three cores that it shared with another cluster.

Twenty working chats of 2 MB, made of results of 40 KB, added 2.1 MB each to their host, 0.05 MB to its workers and 2.0 MB to their controller. Six that were made of results of 4 KB and never restarted added 3.4 MB each to the host. Those are anonymous resident pages, from one run.

`production-mixed` at 0.005, on one host and four cores, ran once before and once after this and [the changes to workers](agents-apart.md). Its planners woke in 0.35 and then 0.24 s at the median, and its 200 sessions took 5.9 and then 6.2 GB, of which the sandboxes' workers had 2.2 and 2.5. The host started 121 and then 115 workers. The two runs are not equal: only the second was valid, and it had more model servers and made half as many steps again.

## What a session's life costs

Storing small sessions on [24 hosts](production-on-machines.md#a-rehearsal-with-sessions-of-2-mb) took 30 ms of their CPU for each, where a step takes about 1 ms. I expected to find that opening, resting or waking was dear. `benchmarks/conversations/life.py` takes one host through each phase, with turns of three tool calls and a restart:

| Host's CPU, ms a session, and its commits | 50 at once | 2 at once | One at a time |
|---|---|---|---|
| Opening | 0.9; 0.08 | 3.0; 1.5 | 2.4; 2 |
| A turn with no step | 1.3; 0.10 | 4.1; 2.1 | 4.1; 4 |
| A turn of three steps | 2.2; 0.22 | 6.9; 4.3 | 9.6; 7 |
| Resting | 0.3; 0.03 | 0.4; 0.05 | 0.6; 0.06 |
| Waking, and a turn of three | 2.7; 0.26 | 8.4; 5.6 | 16.2; 7 |

Those are single runs, and workers take a third to a half as much again.

**Nothing in it is dear. A commit that nobody shares is.** A whole life is 3.4 ms on a busy host and 12.6 ms on an idle one, where each of its nine commits has a round to itself. Waking a small session adds 0.5 ms on a busy host, and 1.5 to 6.6 ms on an idle one, where its blob's fetch and its replay share no turn of the loop with others. A profile at two at once is flat: commits have a quarter of it, HTTP a fifth, and no function of loading or eviction has 1%.

Those 24 hosts each stored 27 sessions a second, so they shared few commits. Nearly all their requests also went through a second host. Three hosts with three sessions at once took 15.3 ms for a life here, and 4.4 ms more for a wake. I infer that TLS, a real network and slower machines make up the rest, and that the rate was set by how many sessions the harness had under way. A host fills its spare time with smaller batches, so 0.8 of a core did not mean that it was near its limit.

A turn with no step has four commits: its message, its event, its restart and its rest. The last two come after the answer. Merging them would save a seventh of an idle host's commits and none of a busy one's, so I left them.

## What is left

- Until its agent restarts, a host holds a result twice if it is under 768 bytes, or if over 32 come between two model calls. Otherwise twelve chats of 2 MB added 2.6 MB each to their host with restarts, 2.8 MB without, and 2.8 MB in the Agents SDK, whose worker also took 6.6 MB.
