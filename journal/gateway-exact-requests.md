# The gateway sends exactly what it was sent

## The problem

Release 0.3.0 decoded each request, and named a chat by a digest that ignored key order and empty fields. That let the official client's
echo of a reply match the stored reply. It also meant that the engine got the stored `"content": null` when the session had the chat, and
the client's `"content": ""` when it did not. Templates render the two differently. Fields outside a list of 32 were dropped in silence.
And decoding 16 MiB of small lists held the host's loop for seconds.

## What travels

The client's JSON now travels as lines of text, named by a digest of its bytes. No host decodes it. The hard part is the last reply,
which each client sends back in a form of its own.

| option | cost | verdict |
|---|---|---|
| Exact digests, and guess that the echo equals the reply | a second round of commits on every call from the official client | no |
| Always store the echo | each reply is stored three times, not twice | no |
| Store the echo with its content and its tool calls' arguments cut out | its keys, some dozens of bytes | chosen |

The first two were ruled out by counting and were not built. A string is cut only where the client's bytes equal the agent's, so
restoring it is exact. A client that escapes text differently just stores it again. I feared that replacing the reply in the chat would
make the policy think that the cache was lost. It does not: the policy remembers a chat's last prompt, without the reply.

Unknown fields are refused, not passed. Passing would be friendlier, but engines keep adding fields that load adapters, run code or dial
out, and no list of those stays complete.

## Large requests

A large body is parsed in a worker process, and stored in parts of 1 MiB with a commit for each. The longest callback on the host's
loop, in ms of CPU time, for one 16 MiB request:

| body | lines split at the end | split as parts arrive, and added to the chat in one batch |
|---|---|---|
| lists nested 51 deep | 35 | 14 |
| 330,000 tools | 32 | 21 |
| 50,000 messages | 96 | 19 |
| one string | 43 | 16 |

A compaction of the log, which any large message causes, took up to 32 ms in the same runs.

I tried resting after each part, and parts of 256 KiB. The table has another tenant's turns at p99, in ms, beside two clients that sent
such bodies back to back. Each is one run of about 9 s, on four cores of a machine at a load of about 20 that other work shared.

| parts | alone | tools | messages | one string | a large call takes |
|---|---|---|---|---|---|
| 1 MiB | 200 | 335 | 318 | 256 | 0.6 to 2.9 s |
| 1 MiB, resting twice as long as each took | 232 | 420 | 462 | 274 | 1.3 to 4.7 s |
| 256 KiB | 219 | 511 | 244 | 466 | 2.4 to 4.8 s |
| 256 KiB, resting as long | 411 | 414 | 302 | 849 | 3.9 to 9.5 s |

Noise hides any gain, and the large calls clearly slow down, so I kept the first row. Before a tenant's long requests went one at a time,
the worst run was 508 ms against 147 ms alone.

The new search for repeated keys raised the time to read an 800 KB chat from 4.4 to 7.6 ms, and the check of its depth was most of the
rest. Nearly all of such a chat has been checked in earlier requests, so its earlier messages are checked only when they must be sent on.
Reading it now takes 2.3 ms.

`python benchmarks/gateway_calls.py`, in ms: the median and range of five runs of each, taken in turn on the same busy machine. The
ranges overlap, so this shows neither a gain nor a loss.

| chat | 0.3.0 | now |
|---|---|---|
| 2 KB, no session | 17.5 (13.0 to 20.6) | 16.5 (14.1 to 23.6) |
| 2 KB and growing | 13.3 (9.8 to 18.9) | 15.9 (11.8 to 18.0) |
| 80 KB | 13.2 (10.6 to 19.6) | 15.6 (14.0 to 21.4) |
| 80 KB, rewritten | 24.6 (20.7 to 27.8) | 28.0 (23.9 to 35.8) |
| 800 KB | 23.6 (22.1 to 26.1) | 23.0 (16.3 to 30.4) |
| 800 KB, rewritten | 71.4 (55.3 to 78.2) | 71.2 (68.6 to 91.6) |

## Stored sessions

The agent keeps its version, and takes the new kind of order beside the old. A second version would have left every stored session with the
old faults until it expired. A key's fingerprint ends with the one that 0.3.0 would have made, so old keys match with no further round.
Nine ledgers that 0.3.0 wrote from random branches, edits, aborts and failures replay, and each of their keys gives its stored reply.

## Calls with a key

A key exists so that a call survives its client, and that let a hung call hold its slot for ever.

| rule | why not |
|---|---|
| A default timeout | no one figure suits both a chat and an hour of reasoning |
| Abort a while after the last client leaves | a client that retries every few seconds keeps the call alive for ever |
| Start again at each retry | a call that outlasts its client's patience never ends |

So the wait is counted from the first time that nobody waits, a client that is waiting is never cut off, and the wait doubles for each
abort. The price falls on a slow call with an impatient client. In simulation, a six-minute call whose client gives up every 30 s ran three times.

## Tenants

Ids derived from a secret would need no refusals. But `chat:TENANT:ID` is what operators look for, and stored sessions could still be
detected by a conflict. Reserving all of `chat:` would break apps that name their own sessions so. Only the forms that can be another
tenant's are refused. The refusal does confirm a guess at a tenant's name.

Looking for other leaks found three. vLLM lets a request name cached media by a `uuid` of its own choice; that is from its
documentation, and was not tried on a server. A tenant could open the gateway's agent through the sessions API and send it any options, a priority
among them. And the router sent a chat to the server that last saw its prefix, whoever's that was, and the timeline names the server. That
leak needs no timing and salts do not stop it. Each tenant's digests now start from a seed of its own.

## Media in base64

Bare base64 of under 3 KB could be a path on the engine's disk, so it must begin as a common format does, or be a file of text. An empty `tools` is left out, since some servers refuse it.
