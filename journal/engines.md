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

## The third reading

A model read `engines/`, `gateway/`, `api/` and `client/` against SGLang's source, copies of vLLM's, both projects' reports, and the
installed aiohttp and OpenAI client. No vLLM or SGLang was run: their behaviour is played by mocks. Each fix has a test that
failed before it, but for the stuck server's, which need the new code.

| Fault, worst first | Evidence | Fix |
|---|---|---|
| Half a tool call was committed as finished. Once one has begun, vLLM's stream says `tool_calls` even for an abort or the token limit | Its source; reports 53269, 57082 and 58228 | Below |
| SGLang before 0.5.11 takes `cache_salt` and drops it, so a private cache was shared in silence | Its change 23300. The scheduler passes the key on in 0.5.11's wheel, and not in those of 0.5.6, 0.5.9 or 0.5.10.post1 | Such releases get no private prompt |
| Half a reply was committed after `event: error`, or with the reason `cancelled`, `time_limit` or `insufficient_system_resource` | watsonx's and DeepSeek's lists of reasons, in their clients' docs | They are retried |
| A `custom` tool's call was committed as a function with no name, and a `function_call` as `""` | OpenAI's schema | `BadReply` |
| When vLLM's engine dies, its HTTP server fails each request: with 500, or in some releases' streams with 400. So a crash used the call's retries, or failed it at once | Its source; report 24495 | Those messages mean that the server is down. Any other 400 in mid-reply uses a retry |
| The client sent NaN as `null` | Trying it | Refused |
| A stuck scheduler passed every probe | vLLM's report 45094; SGLang's source; real llama.cpp | Below |
| OpenAI's 429 for a request above a minute's allowance was retried for ever | Its users' reports | `ContextTooLong` |
| A refusal that quoted a user's "must alternate" changed how everyone's messages were sent | Reading | A quirk is learned only if the second try succeeds |
| A streamed reply could pass 16 MiB, and a deeply nested one raised in the controller | Mocks | `TooLarge`, `BadReply` |
| A gateway request of 500,000 messages parked its session, and held its host for 1.1 s. 100,000 held it for 0.33 s | Trying it, once each | A limit of 50,000 |
| The gateway's stream was silent while a model reasoned, so a proxy would cut it. It dropped `functions` and `guided_json`. OpenAI's client repeated a `CrashesEngine` twice | Reading | Heartbeats; refused and passed on; `X-Should-Retry` |
| A client that pipelined requests and read nothing was held for ever: aiohttp writes small replies itself, with no limit | A socket | `TCP_USER_TIMEOUT` on the listener |
| aiohttp before 3.14.4 never closes a connection that sends no request | The same probe at the lowest allowed versions | The bound is 3.14.4 |
| The client took a proxy's 408 or 429 as final, and followed a sign-in page for ever as if it were a stream | Mocks | Retried; an error |

Nothing was wrong in: a gzip bomb, queries and ids past their limits, line breaks in an event's text, and the page, which makes only
text nodes. 97 respellings of two request bodies (other scripts, numbers as text, trailing commas) were each passed on as written or refused. With every
direct dependency at its lower bound, on Python 3.11, 548 tests passed at 1345f6c: those of the API, gateway, client, engines, stand-ins,
formats, workflows, network, commands and cluster.

### A tool call that stops short

Arguments that end in mid-JSON have three causes that look alike: an abort, the end of the context, and a model that forgot a brace.

| Option | Why not |
|---|---|
| Fail the attempt | A model's own slip would fail the call at temperature 0, where the agent could have told the model |
| Retry at no cost | The same slip would circle for ever |
| Never stream a request with tools | Nearly every agent has tools, so nothing would stream |
| **Ask again, unstreamed** | Chosen. That path mostly keeps the true reason, and costs a second generation only in this case |

The first plan also asked again for empty arguments. Some servers stream those for every tool with no parameters, so now the
tool's schema must require one. An abort between two calls still cannot be seen.

### A stuck server

A long unstreamed reply is as silent as a hang, and a wrong verdict throws away every request on the server.

| Option | Why not |
|---|---|
| A default timeout | It bounds honest work too, and uses the call's retries |
| SGLang's `/health_generate` as the probe | It takes at least a second, and its report 22511 shows it failing in long prefills. The probe has 5 s |
| A one-token request for every engine | It queues behind full slots, and a hosted API bills it |
| Token counters for every engine | llama.cpp's are reported to stand still through a healthy reply |
| **Each engine's own sign of work, asked for only after silence** | Chosen, with a wait that doubles after each verdict, so that a slow request ends at last |

On real llama.cpp, in one run: an unstreamed reply that was still going after 160 s failed no probe. With only the generating thread
stopped by `ptrace`, `/health` went on saying "ok". The adapter called the server down after 123 s, and up 1 s after the thread was let go.

### Left

`whole-replies.md` and `hung-requests.md` have since replaced the two designs above, and dealt with the last two of these.

- A paused engine costs its requests about 6 s: 1 s of silence, and the probe's 5 s. A shorter probe would give up every request of a
  server whose front is merely busy.
- An engine's `Retry-After` is not read. Each refused step tries again about once a second.
- A stream that ends with `[DONE]` and no reason is still taken as whole, since some servers never give one.
- A reply whose content is a list of parts is a `BadReply`, and fields that a server adds to a tool call are dropped.

## What each adapter sends and reads

Stoker adds `/v1` to `url`, unless its path names a version, as Gemini's `/v1beta/openai` does. Such a path is tried with and without `/v1`, and the one that lists models is used, or else the one that gives a reply. For an API under any other path,
give the whole address, ending in `/chat/completions`. A server needs no `/v1/models`.

Stoker sends slices and refreshes to vLLM and SGLang as token ids, through `/tokenize` and `/v1/completions`, with the chat's own salt.
If a proxy hides those pages, or a prompt has images, they go as text.

| `engine` | priority | when a chat ends | cache size from | private caches | tested against |
|---|---|---|---|---|---|
| `openai` | no | nothing | `cache_tokens` | no | llama.cpp, and mocks |
| `vllm` | yes | nothing | `/metrics` | from 0.9 | vLLM 0.36.0 on a CPU, and mocks |
| `sglang` | yes | `/close_session` | `/server_info` | from 0.5.11 | SGLang 1.0.1 on a CPU, and mocks |
| `llamacpp` | no | nothing | `/props` | no | llama.cpp, and mocks |
| `standin` | yes | released; ranked while it lives | `/metrics` | yes | the stand-in servers |

`openai` suits any compatible server. It is also used if `engine` is not set. It sends standard fields only, except to check the tool calls and streams of a server that shows which engine it is, and to keep tenants apart. Every adapter passes on a call's options, such as
`tools`, `response_format` and `temperature`. SGLang's priorities are kept too close together for it to pre-empt a running request.

A tenant with `private_cache = true` is served only where the engine's own adapter knows that salts hold, and its calls fail with `NoPrivateCache` elsewhere.
The ledger records each tenant that has been private, so its sessions stay private on a host whose file lacks it, as after its token is revoked. Older releases accept
a salt and ignore it, so Stoker reads the server's version anew before each private request. Private calls wait while the server is down, and for twelve free
tries if only that page fails. They fail on a server that hides its version, or is a build with no release number. Stoker cannot see an external cache that drops salts, as LMCache has done.

## How a reply's end is checked

| The server says | `Reply.finish_reason` | `reply` | `ask` |
|---|---|---|---|
| `stop`, `eos`, `end_turn` and the like | `stop` | gives it | gives the text |
| `tool_calls`, `tool_use` | `tool_calls` | gives it | gives the text |
| `length`, `max_tokens`, `model_length` | `length` | gives it | gives the text if it reached the call's own `max_tokens`. Otherwise, and always with `returns=`, it fails with `BadReply` |
| `content_filter`, `safety`, `recitation` | `content_filter` | gives it | fails with `BadReply`, as it does if the model refuses |
| `abort`, `cancelled`, `insufficient_system_resource` | | tried again at no cost in `retries`, twelve times. Further aborts use them | the same |
| any other word, or none | | tried again, using one of the call's `retries` | the same |

Where a proxy adds the provider's own word in `native_finish_reason`, that word must mean a whole reply too. `ask` goes only by the server's own count
to tell that a reply reached the call's limit. If a reply that ends with `length` has no count, `ask` fails with `BadReply`.

With `openai`, a server whose replies have vLLM's `system_fingerprint` or fields is still treated as one. Stoker checks the reason `tool_calls` as follows:

| A reply with tool calls | Stoker |
|---|---|
| used all of `max_tokens` or `max_completion_tokens`, or filled the context whose length `/v1/models` gives | reports `length` |
| has arguments that stop in mid-JSON, or are empty though some are required | asks again, unstreamed, up to twice. If all three stop short, it reports the last as `length`, and `ToolCall.args` shows the fault |
| has arguments that are malformed in another way, unstreamed | takes that for the model's own mistake and commits it. `ToolCall.args` shows the fault |
| comes from a vLLM from 0.10.1 to 0.35, or one that hides its version, and its last token is not one that ends a reply | the same as for arguments that stop short. Stoker has the server list the reply's tokens, and asks it about each new last token with one two-token request |
| comes from such a server with no list of tokens, or one that has failed that request in the last minute | asks twice and keeps the longer reply, so an abort is missed only if what it left is the longer |

## What goes back with a chat

Empty fields are left out, except `reasoning_content`, which DeepSeek needs. A stream's pieces are joined into the form that the reply has unstreamed.
A tool call with no arguments gets `{}`, and one with no id of its own gets an id.

Some servers refuse a chat that holds a malformed or empty reply. After a 400 or 422, or after two 500s that name the fault, Stoker sends a repaired copy of the chat:

- Arguments that are not a JSON object become `{"malformed_arguments": "what the model wrote"}`.
- If the refusal is about a tool's name, characters that OpenAI does not allow there become `_`.
- If it is about an empty message, an empty reply becomes `(no reply)`.
- A field of an earlier reply is left out if the refusal names it as unsupported.
- If it says that roles "must alternate", a workflow's neighbouring messages of one role are sent as one. A gateway client gets the refusal.

Once the copy is answered, Stoker sends the chat as it was again. It commits the copy's answer only if that is refused as before, so a passing fault changes nothing. If a chat needs several repairs, each is checked so.
The stored chat does not change, and nothing is remembered for other calls. So each later call on it costs two refused requests for each repair, or three if they get 500.

## Each failure, and what follows

| what happens | `CallFailed.kind` | then |
|---|---|---|
| it is loading, down, or rejects the key when probed | | it gets no work until a probe succeeds. A page that has never passed may be a proxy's, so a one-token request decides |
| it serves another model | | its reply is thrown away, and it gets no work until it serves the right one |
| a probe gets any other error status | | it keeps its work, and its own pages are read again once the probe passes |
| it is paused, and leaves a probe unanswered for 5 s | | the same, and its requests go elsewhere. They lose about 6 s |
| it fails every request, or says that it is not ready | | it is passed over while another can serve, at no cost in `retries` |
| it or one request hangs | | the work is also sent elsewhere, after 15 to 25 s |
| HTTP 429, 502, 503 or 529 | | tried again, elsewhere if possible, at no cost in `retries`. See below |
| the connection or the stream breaks, the engine aborts, or its machine is silent for 11 s | | the same; provisional text starts again |
| it fails a request, and `/health` then says that its engine has died, or its list of models gets 502 or that request's status, as from a proxy that has lost it. Only a page that has passed before is believed, unless the status is 504 or above | | the same, and it gets no work until the page or a one-token request gets another answer |
| servers keep going down soon after they get this request | `CrashesEngine` | fails, usually at the sixth crash |
| the quota or the credit is spent, and no other server can take the call | `QuotaSpent` | uses one of the call's `retries` |
| the call's `timeout` passes. Each request that Stoker sends for an attempt has all of it | `Timeout` | uses one |
| the call has no `timeout`, its server has no `timeout_s`, and one server has been silent on it for three hours in all | `Timeout` | fails at once |
| 200 with `null`, no choice, a tool call with no function, or something unreadable | `EmptyReply`, `BadReply` | uses one |
| 401 or 403, or any other status | `Unauthorized`, `EngineError` | uses one |
| a 400 in mid-reply, or a finish reason that is missing or unknown | `EngineError` | uses one |
| the prompt is too long for every server that is up, or over a whole minute's allowance of tokens | `ContextTooLong` | fails at once. If it came as a 500, it uses one |
| any other 400 or 422 | `BadRequest` | fails at once |
| the reply is a `function_call` or audio | `BadReply` | fails at once |
| the reply is compressed with something other than gzip or deflate | `BadReply` | fails at once |
| the reply passes 16 MiB | `TooLarge` | fails at once |

A call that is cancelled or times out closes its connection, which makes the engine abort it. A model that stops
with no text has answered `""`. If a reply has no `usage`, its counts are estimated at four bytes a token,
but `output_tokens` is -1 for one that ends with `length`. A server that refuses `stream_options` gets no more of them.
