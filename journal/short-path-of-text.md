# A shorter way for live text, and what many processes cost

This goes on from [making a watched token cheap](cheap-tokens.md). [At the whole size](production-on-machines.md) a watched token cost 60 µs against an aim of 20, and `production` took 3.15 times the cores of `peak` against 2.5. Text went from the engine to a model node, to the session's owner, to the viewer's host, and to the viewer.

**The changes here take 9 to 14% off the cores, nearly all of it on hosts. The aim of 20 µs is still missed.** Much of what had been charged to tokens is the cost of having many processes.

## The limit

The whole size has 816,000 tokens a second in about 9,800 streams, for about 8,100 viewers. Each stream is read every 60 ms. The costs are from profiles on a busy machine, where they are cold.

| What cannot be left out | A second | µs each | Cores |
|---|---|---|---|
| A read from an engine | 163,000 | 8 | 1.3 |
| A TLS write to a viewer | 95,000 | 26 | 2.5 |
| A batch from a model node to an owner, with 36 and 48 of them | 29,000 | 70 | 2.0 |
| A stream's own connection, echo, first events and last | 2,800 | 500 | 1.4 |

That is 7.2 cores, or **9 µs a token** with no Python for any piece. So 3 µs needs pieces three times as long, which the lag does not allow.

## Seeing it on one machine

Six hosts do not show the effect, since each link has dozens of pieces in a batch. A share `s` of the load has the whole size's text on each link if it has `√s` of the processes. For 0.15 that is 18 hosts and 14 model nodes, which `benchmarks/many_hosts.py` plays beside a small layout. It overstates what a process costs by itself, since each has only 0.39 of its real load.

That load took 8.5 to 8.7 cores on 6 hosts and 5 model nodes, on an earlier day, and 13.6 to 14.7 on the larger layout.

**My wrong guess was that the pieces' Python was most of it.** With 20 hosts, 12 model nodes and almost no load, those processes still took 2.4 cores, and 55% of that was their links. This is what a link carried with no work at all:

| Between | Messages a second, each way | At the whole size |
|---|---|---|
| Two hosts: `Chase` and its answer | 6.7 | 15,000 |
| An owner and its standby: an update and its answer | 20 | Up to 45,000 |
| A host and a node: reports one way, pings the other, and `Sync` | 4 to 5 | 20,000 |

Each was a write, a TLS record and a wake-up of its own. Relayed text added 38,000 batches.

## The options

| Option | Verdict |
|---|---|
| Answer a stream's request with a redirect to the owner | Not built. A client that cannot reach the owner would fail or wait, and browsers drop the token at a redirect |
| A model node sends each piece to the viewer's host as well as to the owner | Not built. It would work behind a load balancer too. But a viewer could then have more than the owner, so Stop would not keep what was shown, and a deposed attempt's text would pass unchecked |
| The viewer's host forwards opaque bytes | Not built. Decoding and encoding are in C, and I estimate 1.5 µs a piece for them. The cost of that hop is its link |
| **The stream names the owner, and the client moves once that has answered** | Chosen |
| A native tap that shows text early, while the reader parses the same bytes later | Not built. It parses twice and keeps 30 KB for each stream |
| **The reader lends its form to the socket's loop** | Chosen |
| All of a piece's way in C, on model nodes and on hosts | Not built. By the profiles it would save about 5 µs a token, for a second copy of the rules of positions and cursors |
| Hold every periodic message until a beat of 50 ms | Built first. It saved 8 to 10% of a nearly idle cluster, against its stand-ins' CPU, in two noisy pairs. But it made the nodes' reports of load older, which the policy's simulations would not have seen |
| **Hold only what passes between hosts, until the links' own tick** | Chosen. It needs no timer, and a pair's 27 messages share 10 writes |
| Read every 90 ms | Not taken. It would save a third of the table above, and put the lag past its target on real machines |

### Moving to the owner

The owner puts its address in each poll's reply, so no heartbeat has to carry it, and it works between cells. The viewer's host passes it on only if the request's `Host` is its own address. So a client behind a load balancer is told nothing, and its text is relayed as before.

The client asks that address for `/ready` with no token, and compares an id. Through a tunnel, `127.0.0.1:7421` may be anybody. The stream goes on meanwhile, and then resumes at the owner from its cursor, on the connection that the question opened. So the move uses only what reconnecting already did. It costs one more handshake for each stream. If the owner fails or falls silent, the client goes back to the hosts that it was given.

A session with over eight viewers invites none, since its owner would have to write to them all.

### Lending the form

While a stream's events repeat one form, the C module reads them inside HTTP's chunks, and the text goes straight to the listener. HTTP's parser is left at one chunk's end and meets the stream again at another's. The reader takes the counts back before it is fed anything else. A test reads 1,500 chunked and damaged streams both ways.

An owner now takes such pieces in one loop, and a text no longer keeps a position for each.

## What it gained

`52fc88fb` was played in turn with itself plus `3128a3bf` and `b66d2046`, on 25 cores of a quiet machine, with the larger layout of `benchmarks/many_hosts.py`. All six runs were valid, at 123,000 to 126,000 tokens a second.

| | Before | After |
|---|---|---|
| Cores of Stoker and its ledger | 14.1, 13.6, 14.7 | 12.2, 12.8, 13.0 |
| The same, over the stand-ins' cores, which shows the machine's speed | 4.50, 4.50, 4.52 | 3.90, 3.87, 3.89 |
| Hosts | 8.28, 7.95, 8.52 | 6.54, 6.93, 6.94 |
| Model nodes | 3.46, 3.37, 3.65 | 3.36, 3.45, 3.48 |
| Token lag at p99, ms | 75, 73, 78 | 73, 74, 74 |
| A step's overhead at p99, ms | 58, 53, 65 | 50, 55, 56 |
| Short steps at p99 | 2.42, 2.86, 3.15 | 3.10, 3.14, 2.82 |
| First token at p99, s | 2.0, 1.7, 2.1 | 2.3, 3.1, 1.9 |

That is 10 to 16 µs less for each token. The last two rows overlap, but lean the wrong way, and I did not trace that.

The changes were not timed apart on a quiet machine. Only the lending touches model nodes, so it gains about 5% of those, and a quarter of a model node's CPU in the gateway's benchmark, where that is busy. I had expected 12%. In a profile of eight hosts before the change, links of all kinds were about 30% of their time.

Three storms of kills, stops, pauses and deploys on real processes, with a checker that someone else wrote, left no wrong text.

## What stands in the way

1. **The limit is 9 µs, and not 3,** so the aim leaves 11 for all of Python and for whatever else `production` does beyond `peak`.
2. **A process that is a third busy is dear.** It wakes for each message with cold caches. The same load takes 8.6 cores on 11 processes and 12.7 on 32. The whole size needs about 70, since one Python thread does all of a host's work. That is the design's limit: links grow with the square of the processes, and the cure is a host that uses several cores, or cells of half the size.
3. **A model node is flat.** On a busy one, 38% is for pieces, a third of which is the kernel's read. Another 28% is for each stream's connection, echo, and first and last events, and the rest is for the step itself.
4. **Reports, `Sync` and heartbeats** still grow with the square of the fleet. Heartbeats were 8% of an idle host among 20.

The ratio with one agent watched was not measured again.

## Viewers through a takeover

A recovered reply lacked its label, since only the agent knew that. A watched model call's entry now has it. A new owner kept only the replies of the last 10 s, where a resumed viewer was promised 30, and **kept none of ended agents if the session came from a standby's copy.** Both are mended.

### 46 wrong texts in 5.5 million

A run of `production-real-size` on `52fc88fb` left that many replies cut short on their viewers' screens, nearly all while live hosts were losing their shards. Most were an agent's last or next to last, and some viewers lacked the next reply altogether.

My first guess was a push that was lost before a silence. Storms that only deposed live owners, killed them or cut their links found nothing. It took two harassers at once, with a slow ledger, deaf hosts and outages of 35 s. Then there were three causes:

1. **A compaction forgot replies while a viewer was a few seconds behind.** An agent's records went into a chunk, the agent ended, and the shard moved. The heir looked for ended agents' replies only in the log's tail. This gave just the symptoms of the real run, so I take it for the main cause, though I did not trace that run's cases.
2. **Replies were kept for 30 s, which is one poll.** A viewer learns of a lost last push only when its poll ends, and an outage can come on top. They are now kept for 90 s, which I estimate at 1.2 GB more over a whole cell's hosts.
3. **A push that lacked the tokens' lease was dropped.** It now ends its poll, and goes in the reply.

| For the first | Verdict |
|---|---|
| Put off compacting a session whose viewer is away | No. One session holds up the trimming of its shard's log, and the owner cannot tell that a viewer is behind |
| **A history keeps its ended children's last 90 s of watched replies** | Chosen. It follows from the records, so snapshots and standbys' copies have it too. A compaction keeps those records |

They go when the session rests, so that a resting session is no larger. A viewer who misses a turn's end, a compaction and a move therefore still lacks that text, though it gets the event that replaces it. `tests/known` has that. The storm failed 2 of 3 seeds at first, 1 of 9 other seeds with the last two causes mended, and none of 8 of those with all three. Each seed had 40 viewers.

A busy cell's very first viewer still sees nothing of the calls that have begun. The only cure is to stream every call. In `benchmarks/engine_calls.py` a streamed call of 80 KB costs its model node 630 µs and an unstreamed one 110, so that would add at least 1.5 cores to the 2.9 of `peak`'s model nodes.

## The errors for TLS writes

Starved nodes logged `Fatal error on SSL protocol`, for a write to a closed handle. Writes to connections that were reset never gave it, as [an earlier try](open-sessions-and-cells.md) had found. A real traceback showed `_do_read`, which uvloop schedules as a handshake ends. If the connect is cancelled before its task has woken from TCP's own connect, uvloop closes the handle without telling the TLS layer, which then writes its last bytes. The peer must answer within one turn of the loop, so only a starved process sees it. Nothing is lost, since the connection had been given up. Nodes now drop that one report, and a test shows that uvloop still makes it.
