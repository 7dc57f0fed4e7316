# Talking to engines

## The HTTP client

The adapters began on aiohttp's client. At the full `peak`, model controllers were the largest cost in the cluster:
2.4 of 8.3 cores, over half of it in that client. The adapter talks to one server with fixed headers, so
it needs little: `engines/http.py` is a pool of connections around httptools.

CPU a call in the adapter, in us, two alternating runs on a busy shared machine
(`python benchmarks/engine_calls.py`, and `experiments/engine-http/on_aiohttp.py`):

| prompt | aiohttp | httptools |
|---|---|---|
| 2 KB | 333, 319 | 139, 161 |
| 80 KB | 403, 392 | 196, 200 |
| 800 KB | 1,152, 1,228 | 716, 662 |
| 80 KB, streamed in 20 pieces | 810, 864 | 646, 539 |

The price is 200 lines that a library would have kept for us, and no proxies or compression. The one dangerous
mistake, taking a reply for the next request's, is ruled out by closing a connection that speaks out of turn or is
left early.

## Hints cost no request

A POST for each rank would double the requests. A server evicts only to start a request, so ranks ride in the next
request's body and lose nothing by waiting. The lone POST is for requests already queued inside the server. It first
waited 0.25 s, which at 7.5 requests a second still fired in about a seventh of the gaps; now it waits 2 s.

## What each failure costs

The question for each is whose fault it is. The server's (overload, loading, a broken connection) is retried freely
elsewhere. The request's (400) fails at once. Where it could be either (500, an empty reply, a timeout) it uses the
call's retries, so that a request which upsets every server does not circle for ever.

A request that *crashes* every server it meets looks like their fault: see `crashing-requests.md`.

## Checked against the engines

| assumption | source | outcome |
|---|---|---|
| vLLM ignores `priority` unless asked to use it | its request schema and engine source | **wrong** for some versions, which answer 400, "Priority scheduling is not enabled". The adapter repeats the request without, and stops sending it |
| SGLang's `session_id` appends context, as `session_params` does | docs.sglang.io, "session radix cache" | it only labels the cache, and needs no `/open_session`. Closing it frees nothing at once |
| any error that mentions the context size means too long a prompt | independent review of llama.cpp's source | **wrong**: when requests together overflow a shared context, each gets a 500 that says so. Only a 4xx is final now |
| a healthy probe means a right key | the same review, on the real server | **wrong**: llama.cpp's `/health` and `/v1/models` are public. A 401 from `/props` now fails the probe |
| blocks times block size is vLLM's cache | the same review | far off for hybrid models; `kv_cache_size_tokens` is used where it exists |
| any order of roles is accepted | the same review | **wrong** for Gemma's, Mistral's and Llama 2's templates, and `ask(a, b)` sends two user messages. After one refusal the adapter joins them. Always joining would mean decoding every prompt |
| a stream always carries a `finish_reason` | review | not worth assuming: `[DONE]` also ends it. Otherwise such a server would be retried for ever |
| a stream reports errors as `data:` | a later review | **wrong**: some llama.cpp builds send `error:` and then `[DONE]`, and half a reply was committed |
| streamed tool calls have distinct indexes | the same review | **wrong** for some servers, whose calls were merged. A new id with a name now begins a call |
| llama.cpp aborts on a closed connection, reports hits, and says 400 for too long a context | `make test-real` | holds. Of 694 prompt tokens in a fan-out, its own counters show 287 to 356 computed |

llama.cpp's `id_slot` is not used: the server already picks the slot with the longest common prefix.

An engine with no `cache_salt` cannot keep a tenant's cache apart. Sending the request anyway would break a stated
promise in silence, and putting the salt in the prompt would change the model's input, so the call fails.
