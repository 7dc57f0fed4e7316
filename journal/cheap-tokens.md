# Making a watched token cheap

This goes on from [live text](live-text.md), which left a watched token at 50 µs in `production`, with a lag of 134 ms at p99. The aims were 20 µs and 100 ms.

## How it was profiled

A sampler that reads another process's stacks gave nonsense on a shared machine. It counted every moment that a process was runnable, so a write that had lost its core looked like 55% of a stand-in. I used a signal on each millisecond of a thread's own CPU time instead, which noted the Python stack and the native library.

The profiles are of `production` at 120 sessions that all work at once, with 21,500 tokens a second, on four cores of a machine whose load was 30 to 70. **There a line that reads two attributes of a stream's object took about 1 µs, and parsing took three times what it does in a loop.** Each piece touches some sixty cache lines that nothing has touched for 60 ms. So the cost follows the number of objects on a piece's way, and hardly the number of bytecodes. That is why trimming the Python code gained less than I expected.

| A model node, % of 7.6 CPU-seconds | | The hosts, % of 10.1 | |
|---|---|---|---|
| Parsing events | 29 | Choosing what each viewer lacks | 9 |
| Reading sockets | 10 | Writing to viewers | 10 |
| Passing pieces on | 12 | Taking controllers' pieces | 5 |
| HTTP's chunks | 4 | Reads of the ledger, for tokens' rights | 6 |
| Connecting, for each call | 5 | Commits, with the steps that they release | 17 |

The echoed ids and the tools' schemas no longer showed. With one agent watched, the others' calls are indeed still streamed. That is what lets a viewer turn to them.

## What each change gains

| Change | Gain | How it was measured |
|---|---|---|
| Events that repeat a form are compared in C | Parsing a token fell from 1.9 to 0.5 µs, reading four at once, and from 1.0 to 0.2, reading forty. A model node took about 13% less | `benchmarks/stream_reading.py`; the medians below, which have the other changes too |
| One batch for each owner in a round | At the whole size, lag fell from 107 / 487 ms to 63 / 233, at p50 / p99, and the run became valid | [On 36 machines](production-on-machines.md), with the next row and the last |
| A lease on tokens' rights | A host reads the ledger 5 times a second for its pushes, where it read it 50 times, and no push waits for that | A test counts the reads. Its 6% left the hosts' profile |
| Fewer calls for a piece, on hosts and in the client | None that the noise let me see | The profiles |
| No look-up of an engine's name for each call | It was 7 to 10% of a model node, with connecting, where engines have names | A profile on those machines |

### All of it, in turn with `fa3fec0d`

Commit `107289ac` and `fa3fec0d` were played alternately, at the size of the profiles. No quiet machine was free. The four cores also carried the harness, and the machine's load rose from 30 to 116 meanwhile, so **only the first new run was valid**, and late text makes tokens look cheap.

```sh
stoker bench production --scale 0.03 --seed 5713 --set load.sessions=4000 --set load.think_s=15 --set run.warmup_s=25 --set run.measure_s=22 \
    --set run.drain_s=0 --set 'load.bursts=[]' --set cluster.hosts=2 --set cluster.model_nodes=1 --set cluster.standins=1 --set cluster.generators=1
```

| | Before | After |
|---|---|---|
| Cores of Stoker and its ledger | 2.37, 2.33, 2.10 | 2.23, 1.94, 2.12 |
| Hosts | 0.85, 0.84, 0.72 | 0.84, 0.73, 0.80 |
| The model node | 0.54, 0.49, 0.46 | 0.49, 0.38, 0.43 |
| The ledger | 0.78, 0.79, 0.70 | 0.69, 0.61, 0.67 |
| Stand-ins | 0.56, 0.52, 0.50 | 0.54, 0.44, 0.50 |
| Viewers | 0.24, 0.21, 0.17 | 0.24, 0.20, 0.21 |
| Token lag at p50, ms | 114, 149, 238 | 68, 145, 110 |
| At p99 | 321, 497, 726 | 156, 558, 470 |

**The CPU fell by about a tenth at most, and the ranges overlap.** The model node and the ledger gained, and the hosts and the harness show nothing. With two hosts there are few links, so the batches cannot show here.

One run each at that size gave the rest. At this size the fixed costs flatter every ratio, so they do not show that the aims of 2.5 and 1.9 are met.

| | Cores | The model node | Over the new `peak` |
|---|---|---|---|
| `peak`, before | 1.64 | 0.17 | |
| `peak`, after | 1.68 | **0.26** | |
| `production`, the valid run above | 2.23 | 0.49 | 1.3, or 25 µs a token |
| With one agent watched | 2.04 | 0.39 | 1.2 |

**A small `peak` now pays for streams,** probably because its hosts have under 500 steps each. Against the old `peak`, a token in that run cost 27 µs, and 33 in the old run before it. A `peak` with more steps than that on each host streams nothing, but it was not timed. With one agent watched, the hosts and the model node still took most of what they do with all.

At [the whole size](production-on-machines.md), on `bba3283f`, the lag was 173 ms at p99 and no shown word was wrong.

### The parser

| Option | µs a token, five at once, in a loop | Verdict |
|---|---|---|
| msgspec, as before | 2.0 | Kept, for streams with no steady form and for builds with no compiler |
| Replace the constant parts, and decode the rest | 2.1 | No gain |
| A regular expression for the whole event | 1.1 | Half the gain, and one pattern for each server's form |
| **Compare with the last plain event, in C** | 0.4 | Chosen |

The C knows nothing of the API. Python finds the holes in an event that the usual parser has accepted, and proves each by parsing the event again with a marked value in it. So no rule is written twice, and the module can be missing. The test that damages 4,000 streams found a bug in the *old* short path: bad UTF-8 in an ignored field raised an internal error.

### Batches

On one machine a tick's batch held dozens of pieces. With 48 hosts and 48 model nodes it held about one, since a tick had 2,304 links to use. Streams were dealt among the ticks by session. They are now dealt by owner, so each link carries one batch in 60 ms, and each owner pushes about once in that time. Ticks are 10 ms, so the push follows 7 ms after the read.

### The lease

[An earlier entry](tokens-at-use.md) rejected a lease, because safety would rest on clocks and one slow host would delay every change. Here it covers only pushed text. A change of tokens already tells every host, and waits 0.8 s more only if one of them does not confirm. So clocks matter only for a host that can be reached by its viewers and not by the host that stores the change, and only their rates matter, by a factor of two. Events and all other reads still ask the ledger.

Taking the rights from each commit would need no clock. But a commit comes 10 to 20 ms later than a read, and a host that only streams makes none.

### A stream interval, again

vLLM takes `stream_interval` for each request (vllm-project/vllm 49754), though never below the server's own. SGLang has it for the server and in its own sampling parameters. I did not find it in SGLang's chat API. The reports of tool parsers that then lose arguments are still open (31501, 48347, 55082), and Stoker's proof cannot see that loss. Every call of `production` offers tools, so the adapter still asks for none.

### Engines behind TLS

A closed connection shows a reply's end at once, but a handshake for each call would add two round trips. So the connection is kept, and the loop is let read it once a round, after the reply's first 0.5 s. That delays the end of a longer reply by 30 ms on average. It is tested on both event loops, and its gain was not measured.

## Which calls are streamed

Streams used to stop ten minutes after a tenant's last viewer, and a new tenant got 32 at once. Each rule left viewers with no text.

| Option | Verdict |
|---|---|
| Always stream | Built first. An unwatched stream costs a model node about as much again as the rest of its call, by the profiles, and the engine's front end pays too. It also exposes fleets with no viewers to the bugs of streaming parsers |
| The same, with a setting that the benchmark turns off when nobody watches | Landed for half an hour. `peak` then measured something that users would not get |
| Always stream, with a long interval | Unsafe with tools |
| **Stream if the cell has had a viewer in 30 days, or the host has at most 500 steps** | Chosen. Heartbeats carry the time, so it outlasts deploys with no new record |

What remains is a busy cell's very first viewer, and `tests/known` has it.

## Viewers through faults

`production` was played with viewers, two kills of hosts, a drain, a pause, two killed model servers and a deploy, in 75 s. The first run left one reply of 2,138 wrong, and a simulated storm then found more. There were five causes:

1. A reply that a new owner completed from the journal had no label, and the benchmark's viewer dropped it. That probably explains the three wrong replies of the run on 36 machines too. The label is still not stored, and the reference says so.
2. A cursor's number meant nothing to the next owner, so a reply that began and ended while its viewer was away was never shown. A cursor now also has the time of the session's last record.
3. An agent that had ended had lost its replies before the new owner looked. They are now taken from the log's records before those are applied.
4. A stream sent no cursor until its first text, so a viewer who reconnected before that passed for a new one.
5. The benchmark's viewer began a new stream when its host died. So did any user of the Python client after `Unavailable`, who can now pass `text_after`.

The same run then left none of 2,308 wrong. Three were not shown live, all at the start of a turn whose viewer had yet to attach. A third run, on `107289ac`, left none of 2,214 wrong, and one was not shown live. Each had 40 sessions with shortened turns, and the same seed. A model node was killed only together with its servers, and drained only by the deploy.

## Secure openings

4,000 sessions opened in 46.5 s on four busy cores, and 71% of the hosts' and the clients' time was handshakes. There were two causes.

- **Each handshake took 4 ms on each side.** This machine's OpenSSL policy puts P-384 first, which OpenSSL 3.0 computes with general code. In memory, the same handshake took 0.4 ms at the server with X25519. Resuming a session gained little, since TLS 1.3 still exchanges keys. The order of groups is the administrator's choice, and Stoker leaves it alone.
- **An opening made several.** Its two requests went to two hosts. Once those were slow, each of 512 clients probed them on yet another connection, which made them slower. A new client now keeps to one host, and the clients of one loop share their signs of life.

It then took 15.2 s, in one run each. One handshake for each opening allows no less than 8 s on those cores.

## The harness

A stand-in's events are now written out in runs of 64, and its servers step together. One pair of profiles showed 8.9 and 6.2 CPU-seconds, but the runs in turn above show hardly any gain, so that was mostly noise. The kernel's one write for each token is 40% of it. A native stand-in would keep that, so it could gain at most 2.5 times. `models.steps_per_write` shares writes instead, at the price of later text. With 3, the stand-ins took 0.41 cores where they had taken 0.54, in one run.

Viewers gained little. A third of their time is the loop and TLS, a fifth aiohttp, and a quarter the client's three nested generators. A viewer that bypassed the client could save about half, and would no longer test it.

## The gateway

| Change | Gain |
|---|---|
| A body that has room is read 512 KB at a time, and a known chat's digests are kept | In the profile these were about a quarter and 9% of a host's time. With both, the hosts took 0.36 of `smg`'s CPU, where they had taken 0.45 |
| Two spare parsers, for a tenant's second and third cold request | Not measured by itself |

The benchmark had stopped streaming an event for each token, because it set a constant that had been renamed. It also timed the start of Stoker's first parser process. Both are mended.

These are single runs on the busy machine, with the cluster on three cores. None meets its target.

| Case | Stoker's CPU over `smg`'s | Target | p99, ms | `smg`'s |
|---|---|---|---|---|
| A token, with 1,000 streams | 1.3 | 0.7 | | |
| A known chat of 2 MB, before those changes | 0.83 | 0.5 | 1,146 | 134 |
| After, two runs | 0.72, 0.78 | 0.5 | 225, 253 | 164, 197 |
| 2 MB from eight clients, after | 1.2 | | 344 | 187 |

The p99's fall is mostly the benchmark's new warm-up. The idle cluster took 0.36 to 0.6 cores in those runs, which is a quarter to a half of what it took under load. That and the bills make the ledger 27% of a token and 25 to 35% of a request.

## What stands in the way

A watched token is still far from 20 µs. On 36 slower machines, hosts took 49 µs of CPU for each and model nodes 25, with the steps' own work counted in.

1. **A piece has five tokens, and costs 60 to 70 µs on its model node and as much on hosts,** on the busy machine. The lag of 100 ms allows little more in a piece. Of that, the read from the engine is 11 µs and the TLS write to the viewer 15. Those two alone are 5 µs a token, so 3 needs longer pieces or a quicker machine.
2. **The rest is flat and cold.** A model node could keep a stream's state in one object and bring the others up to date only when it must. I estimate 13% of the node for that. Twenty µs needs that on hosts too, in C, with the links' framing and TLS. That is no small module.
3. **Links grow with the square of the fleet.** With 48 hosts, their loops and links were still 45% of their time. Fewer and busier hosts would share more, and so would viewers who connect to the owner.
4. **The gateway's targets count an idle cluster** and a commit for each bill. They need a cheaper idle ledger, or a larger load than the benchmark's.
5. **Nothing here was timed on a quiet machine.** Do that first, at a scale of 0.22 beside `peak`, with every agent watched and with one.
