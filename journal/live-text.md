# Live text that is cheap, and that a user can trust

## The problem

`peak` has no viewers and offers no tools. A study of the same load with both found three costs, and two ways in which the text could not be trusted:

- A watched token cost up to 250 µs. Each piece ended a long poll, and with tenants' tokens each poll read the ledger.
- A controller woke for each token, parsed it on the general path, and parsed the ids of the whole prompt, which vLLM echoes when it is asked for its proof.
- Twelve tools' schemas were built at every call and in every replay.
- Whatever a viewer missed was gone: 3 words of 300 in a drain, and 22 after a kill. A reply that began unwatched never streamed.
- A page could not tell which text an event replaced, and an agent could not keep what the user had read before Stop.

A prototype with a switch for each change had reached about 20 µs a token, but a lost batch left a gap in it.

## How the figures were taken

Unless they name `stoker bench production`, they are from a throw-away harness: a mock of vLLM 0.36 in C at 83 tokens a second for each stream, and a real cluster with TLS, 20 tenants' tokens, two hosts, three ledger members and one controller node. The cluster had three cores, and each viewer was at the host that did not own its session.

**The machine was shared, with a load of 15 to 50 on its 32 virtual cores.** The same loop took up to 1.8 times as long from one minute to the next. Each figure is one run unless it says otherwise, so trust the ratios. No real engine was run.

## Tools' schemas

A call's options and tools are encoded once, in `workflow/model_options.py`. Stoker's own tools are known by identity. Dicts are known by content, because frameworks and users change them in place. `marshal` makes that key. It tells `1` from `True` and refuses subclasses, which `==` would not.

| a replayed step, µs | before | after |
|---|---|---|
| A coding agent's model and tool calls in turn, with twelve tools | 798 | 51 |
| Model calls alone, with twelve tools | 1,220 | 25 |
| The same, with their schemas as dicts | 221 | 41 |
| The same, with no tools | 22 | 21 |

The last three rows are from `benchmarks/replay.py`. The bytes and fingerprints are unchanged.

## The design

**A position is an offset and a CRC of all that came before it.** That one idea serves every hop. A node that has the text can tell whether a reader has a start of it, whichever node sent that and however it was cut.

1. A controller keeps each streamed call's text. It sends it on only if the call is watched. The owner asks with `Follow` when a viewer comes, after a takeover, or when a piece does not join on.
2. The viewer's long poll for events is its subscription, so routing, pinning, cells and takeovers needed no new code. The poll brings a cursor with the viewer's positions, and the owner remembers nothing between polls.
3. Each push names the cursor that it follows. The viewer's host takes it only if that is its own. After a gap, or if the socket is full, it ends the poll and asks from its own cursor. So a slow viewer costs 64 KB and a cursor, and misses nothing.
4. The cursor is the end of the server-sent event's `id`, so a browser resumes at any host.
5. When a model call commits, the owner completes its copy from the committed reply. That covers a lost last piece, a hung request's copy and a reply that was never streamed, with one rule.

| option | verdict |
|---|---|
| An id for each attempt, and plain offsets | Not built. One attempt can run on two controllers, and a text that is completed from the journal has no attempt. A checksum needs neither case |
| Send everything again at each reconnection, and let clients drop repeats | Not built. Only the Python client would have had each word once |
| A cursor that counts a session's pieces, as before | It means nothing to the next owner |
| Number the pushes of a poll | The router repeats a poll at a new owner with its first cursor, so the numbers would fit and the text would not |
| A lease in place of the ledger's read before each push | Not built. The reads cost about 0.1 core for each host at light load, and less under load, since they share wake-ups. But a revocation would then rest on clocks |

### The hole that a sweep found

Kills at six arbitrary moments all passed. A sweep in steps of 4 ms round a reply's end then failed 6 of 15. A child committed its last reply and its own end within one tick, which dropped its journal, the only other copy. I first looked for the reply among the session's latest records, but their values are cleared with the journal. Two changes closed it:

- The owner pushes at once when an agent ends. That left 10 of 120 moments, 1 ms apart. In those the *new* owner ended the child before the viewer's true cursor had reached it.
- A new owner keeps the last second's replies for 30 s. That left none of 60.

A gap remains in theory, if the commit of an agent's end overtakes the ledger's read for that push and the host dies between them.

## What an unwatched call should cost

No engine shows the start of a request that was not streamed. So a late viewer needs either a stream from the start, or a second request.

| option | cost |
|---|---|
| Stream every call, and read it seldom | With one agent of four watched, the controller took 0.28 cores for 15,000 tokens a second, against 0.08 with no streams. Most of that is for the unwatched ones. The engine's front end pays too. `peak` would be worse |
| Make the request again when a viewer comes | Built, and removed. Nothing until then, but the reply is late by as long as it had run |
| Run a streamed copy beside it | Not built. It delays nothing, but the first request nearly always wins, so the viewer reads words that are then thrown away |
| **Stream until a tenant has gone ten minutes with no viewer** | Chosen. A product with viewers always streams, and a fleet with none soon pays nothing |

I first repeated requests of up to 30 s. An independent test then showed that looking at a session could make it fail: a call of 8 s under a timeout of 10 s was begun again at 5 s. A limit of 5 s and a check for timers closed that case, but the promises would still have needed a new reason for a call to run twice. So it was removed. Its code is in commit `4bc40472`.

A host's memory of viewers ends with its process. Ten minutes of streams for every tenant after each deploy would add up to half again to the CPU of a fleet that nobody watches (1.46 cores against 0.95, below). So a host streams at most 32 calls at once on that guess. A small cluster is wholly covered, and one with viewers has had one within seconds.

## The engine's side

**vLLM's `stream_interval` is not used.** It was the prototype's first choice. But vLLM's own reports show parsers that lose or cut a tool's arguments when tokens come together (vllm-project/vllm 31501, 48347 and 55082). The tokens would all be listed, so Stoker's proof would pass. It also gained Stoker nothing over gulps, as the table shows, though it halves the mock's own CPU. `experiments/stream_interval.patch` is what was run.

**Gulps** read each socket every 60 ms. The prototype's gulps delayed each reply's end by about 30 ms. These ask for `Connection: close` and set `SO_RCVLOWAT`, so the kernel is silent about tokens and reports the end at once. That costs a connection for each call, about 3% of a controller's time. Over TLS it would cost a handshake, so those streams are read token by token.

**The short path** decodes a run of plain events in one call, for text, reasoning and arguments. A mixed run is halved. At first any odd event sent its whole gulp down the long path, which was 31% of the controller's time under load. A test compares the two paths on 3,200 seeded streams, many of them spoilt.

| parsing, µs a token, reading 1, 4 and 40 at once | long path | short path |
|---|---|---|
| Text | 5.6, 5.7, 6.2 | 4.2, 2.4, 1.1 |
| Reasoning | 16, 13, 10 | 5.7, 2.8, 1.6 |
| Arguments | 23, 17, 14 | 6.7, 2.6, 1.4 |

Those are from `benchmarks/stream_reading.py`.

## What each change gains

With 200 sessions and 15,000 tokens a second, in cores. A round's delay is from a reply's end to the next request, less the tool's time.

| | all | controller | hosts | a round's delay, p50, ms |
|---|---|---|---|---|
| Nobody watches, two runs | 0.95, 0.96 | 0.08 | 0.23 | 25 |
| The release, which saturates the three cores | 2.87 | 0.71 | 1.12 | 108 |
| Push and schemas alone | 2.46 | 0.85 | 0.83 | 83 |
| **Everything** | 1.72 | 0.34 | 0.53 | 33 |
| Everything but gulps | 2.18 | 0.65 | 0.80 | 48 |
| Everything but the short path | 1.93 | 0.55 | 0.54 | 41 |
| Everything but cutting the echo, at 20,000 tokens | 1.72 | 0.36 | 0.55 | 32 |
| An interval of 5 in place of gulps | 1.80 | 0.34 | 0.61 | 32 |
| Everything, with one agent of four watched | 1.46 | 0.28 | 0.41 | 28 |

The echo's gain is within the noise at this length of prompt. At this load a token costs 51 µs, and I estimate that half of that is fixed: the ledger's reads, and a wake-up at each tick.

**Ticks of the wall clock.** A session's calls are read in the same tick on every controller, and pushed half a tick later. That cut the writes to viewers from 3,900 to 3,050 a second, and the hosts from 0.71 to 0.65 cores.

**Slices.** With 480 sessions, a round's delay was 160 to 300 ms. I blamed the shared machine at first, and it was a part of it. But a tick read 170 sockets in one turn of the loop, and a new connection takes several turns. Near saturation each of those turns held a whole tick. Reading 24 sockets in a turn, and sending text every 5 ms, gave these figures. The machine was also quieter in the last run.

| 480 sessions, about 42,000 tokens a second | cores of 3 | a round's delay, ms | a token's lag, ms |
|---|---|---|---|
| Nobody watches | 1.61 | 31 / 62 | |
| Whole ticks, two runs | 2.50, 2.57 | 202 / 407, 162 / 330 | 118 / 239, 95 / 177 |
| Slices | 2.63 | 56 / 101 | 62 / 117 |

Each pair is p50 / p99. That is 21 to 25 µs a watched token. It counts against the text a third more calls than the unwatched window had.

`stoker bench production --scale 0.01 --set load.sessions=8000 --set load.think_s=10` ran for 15 s on four cores, with 12,000 to 13,000 tokens a second, before the slices. Every shown word was right in each run.

| | cores | a token's lag, ms | a step's overhead, ms |
|---|---|---|---|
| The release | 2.72 | 78 / 245 | 58 / 196 |
| Every agent watched | 1.85 | 51 / 99 | 20 / 50 |
| One agent watched | 1.71 | 48 / 80 | 18 / 36 |
| Nobody watches | 1.11 | | 14 / 23 |

The gateway's streams take the gulps and the short path too. With 400 streams of 275 tokens, the whole cluster took 52 µs a token, the release 56 and `smg` 38. The controller fell from 0.96 to 0.64 cores, and the first token's lag from 43 to 6 ms. But the ledger rose from 0.30 to 0.46 and the host from 0.48 to 0.59, for reasons that I did not trace.

## Events and Stop

An event's `replaces` is worked out by its agent's own loop: the calls whose outcomes it has had since its last event. Only that loop knows the order in which two parallel replies were handled. It is stored with the event, because a viewer may read the event from the next owner.

A cancelled model call's entry already had a value, which was empty. It now holds the owner's copy of the text, so Stop needed no new record and no new rule. The future is cancelled at once, so `partial_reply` is a second wait, for that entry. Putting the text in the `CancelledError` would have made every cancellation wait for a commit.

A Stop that reached a new owner before the viewer did kept nothing. To ask for the text as each step was adopted was not enough, since a replay can cancel a call at once, or find a tool's result waiting. So in a takeover, controllers send the text of their watched steps unasked, before their results.

## What stands in the way, and what is left

[A later entry](cheap-tokens.md) took this list up, and replaced the rule for which calls are streamed.

One hop that only moves bytes costs about 3 µs a token. A lag of 100 ms allows about five tokens in a piece, and each piece needs a read from the engine and a TLS write to the viewer. In the profile of a controller at 39,000 tokens a second, the interpreter was 58%, the kernel 21% and msgspec 11%. A host's was 60% and 18%. No one function of Stoker's was over 17%, so what is left is some thirty Python calls for each piece, on cold data.

In order:

1. Measure `production` at full size on a quiet machine. The fixed costs that dominate here should then be about 1 µs a token.
2. The gateway misses its aim of 0.7 times `smg`. Its ledger alone is 14 µs a token at this size, and text was only about a fifth of its host's time. The rest is for each call.
3. Engines behind TLS are read token by token, which cost 0.46 cores more at 15,000 tokens a second even without TLS. Gulps there need another way to see a reply's end.
4. After ten minutes with no viewer, a tenant's next one sees a reply that has begun only at its end. A first viewer sees nothing of a running tool. `tests/known` has both. Tools could always keep their output, at some cost to fleets that nobody watches.
5. A native parser could save about 2 µs a token.
