# Servers and requests that hang

## The problem

With the default adapter, a server that hung behind a working `/v1/models` held its calls for ever, and `status` said nothing. With the others it held
them for two minutes. One request that hung in a working server was never noticed, and two of them stopped a pool of two slots.

The difficulty is that an unstreamed reply of ten minutes is as silent as a hang. 0.3.0 waited two minutes because its verdict aborted
every request on the server, and a wrong verdict was that costly.

## Copy, or abort

If acting on a guess does no harm, the guess can come early. So a silent request is left running and copied. Both ways were built with the same
timers, and `experiments/hung_requests/abort.py` has the loser. These are simulated seconds on one server that has no history:

| The request | copy | abort and send again |
|---|---|---|
| needs 0.3 s, and hangs once | 21 | 21 |
| needs 45 s, and hangs once | 105 | 105 |
| needs 45 s | 45 | 105 |
| needs 150 s | 150 | 290 |
| needs 600 s | 600 | 1,220 |

Copies cost about as many requests as aborts (2, 4 and 5 against 3, 4 and 6 in the last three rows), and delay nothing. Each server then waits three times as long as
its longest recent reply, so only a record is copied.

| Other option | Why not |
|---|---|
| A default timeout | Any value fails some honest request, or is too long to help |
| Stream every request, to see its progress | The adapter's CPU for an 80 KB call is about 280 us streamed and 80 us whole. vLLM also hides aborts in streams, and queues and hidden reasoning are silent anyway |
| A new message that asks the host for a second attempt | Not needed. The host already takes the first success of any attempt and ignores a stale attempt's failure, so a copy is offered to a peer as a stale attempt |

## The server as a whole

Copies are limited, so they cannot empty a hung server's queue. A server that gives no sign of work therefore stops reporting its load, and hosts
send its steps elsewhere. Its requests keep running, and their replies count. `engines.md` rejected a one-token request as the sign, because it queues behind full
slots. That mattered while a false verdict aborted work, and it is the only sign that the standard API has.

Each of these rules answers a case in `tests/control/test_stalls.py`:

| Case | Rule |
|---|---|
| The only server is busy with one long reply | The last server never leaves, or new sessions would be refused |
| A new fleet is full of long replies, so every server is silent | A server leaves only for a peer that has no queue |
| The server gives signs, and hangs every real request | Two requests lost to copies, with no reply between, take it out for 30 s |
| The hung request holds the server's only real slot, so copies wait behind it | Abort after five minutes with no sign, and double that each time |
| The server answers no probe while it generates | 0.3.0 aborted each long request after 6 s, for ever. Now only the first such probe aborts |
| A request hangs on every attempt | It gives up its slot at its second copy |

## Wrong guesses

- Learned waits alone were expected to keep the benchmark quiet, and `smoke` was. But `peak`'s replies have a long tail: a run of 270 s at `--scale 0.03 --speed 3`
  logged 11 false warnings. So an engine is now asked how many requests it holds, and one that makes progress and has lost none is believed for ten minutes.
  The stand-ins got vLLM's count of generated tokens for that. A run of 260 s then logged none. The `openai` adapter has no such count, and still copies those replies.
- Copies first went to a peer and to the same server by turns. With two hung servers of three, both giving signs, the slowest call took 140 simulated seconds.
  Trying each peer first brought it under 75.
- A rate-limited server was first going to stop reporting, as a stuck one does. Hosts would then have recalled its running requests, and a hosted API would bill
  them twice. It now reports `refusing`.
- Each refused step made the controller probe the server, up to ten times a second during its `Retry-After`. Probes now wait too.

## On real llama.cpp

With one slot and an unstreamed reply that was still going after 200 s, in one run each: the `llamacpp` adapter made no copy and gave no warning. The `openai` adapter's
one-token request waited behind the reply, so it warned, and left the reply running. vLLM's and SGLang's counts were tested only against mocks.

## A request that hangs on every attempt

It fails once one server has been silent on it for three hours, unless the call sets a `timeout`. A shorter limit fails honest work: an hour's reply on a server that answers nothing else is
aborted four times before it gets its hour, which is 2.25 hours of silence. The first version timed one attempt. That never fired in a pool of three whose servers the request blocked, since the
host moved it on every 16 s. So each server adds up the silences of a step's attempts.

## A copy that fails

An audit under load found a session that stood still for 110 s. Its call had hung, and two copies had been refused. Nobody read a copy's failure, so each counted as another hang and doubled the wait.
Telling the source would need a new message from the peer. Instead the server that runs a copy tries it again, as a host would for the original. One or two refusals now cost 1 or 3 s, where they cost 40 or 120.

## Left

- Waits are learned for each server and not for each kind of request, so one long reply slows the detection of a hung short one for 10 to 20 minutes.
- A gateway stream that hangs after some text ends with an error if its copy says something else.

## The timings as built

**A server** that owes a reply and has been silent for 5 s is asked for a sign of work:

| `engine` | sign of work |
|---|---|
| `vllm` | `/metrics` shows new tokens, or a change in the cache's use |
| `sglang` | `/health_generate` passes |
| `llamacpp` | `/slots` answers |
| `openai`, and the others when they lack those | it answers a request for one token, which a hosted API bills |

If it gives none in 10 s, and another server of the pool has no queue, its work goes to the others until it gives one. A pool's
last server keeps its work. After five minutes with no sign its requests are aborted and sent again, since one of them may be what blocks it.
That wait doubles each time until the server restarts, so a very slow request still ends.

**A request** that has been silent for 20 s is copied. Any piece of a stream but a keep-alive breaks the silence. First Stoker asks the engine how many
requests it holds, at vLLM's `/metrics`, SGLang's `/v1/loads` (`/get_load` in older releases) or llama.cpp's `/slots`. While it holds all that it was sent and makes progress, a request gets ten minutes.
The `openai` adapter cannot ask, so it copies and reports an unusually long reply too. Use the engine's own adapter where there is one.

- Copies go to other servers first, and then to the same one. Each gets twice as long as the last before another is sent. A copy that is refused or aborted is tried four more times over 15 s.
- A server makes copies for at most an eighth of its slots at a time, and at least two.
- From its second copy on, a request no longer counts against `slots`.
- A server that loses two requests to their copies, and answers nothing meanwhile, is passed over for 30 s. That doubles each time, up to 16 minutes.
- A request that hangs on every attempt is reported. It fails with `Timeout` once one server has been silent on it for three hours in all, unless the call has a `timeout` or the server a `timeout_s`. `stoker init` writes 900 s for that.

Each server's waits grow with what is usual there. If a reply in the last ten minutes took 30 s, the server is asked for a sign after 30 s
(a minute at most), and a request is copied after 90 s. So a wrong guess costs a second generation of an unusually long reply, and no time.

Some servers answer no probe while they generate. The first time, Stoker takes such a server for paused and aborts its requests.
After that it treats the server as silent, and leaves them running.
