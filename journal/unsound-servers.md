# Model servers that fail in part

Routers' users report servers that pass a health check and are still of no use. We repeated their reports with mock engines
behind a real replicated cluster. No real engine was run, and each figure is from one or two runs.

| situation | 0.4.0 | now |
|---|---|---|
| Two of four servers answer 500 | 10 and 15 of 60 calls fail, with no warning | none fails; the two get 9 requests, canaries included |
| Two of four restart without their adapter | 5 of 60 fail | none, which `the-pool-s-model.md` had already achieved |
| One of two has a short context | 7 and 15 of 30 fail | none |
| SGLang says that it is shutting down | it gets 12 of 24 calls | 0 of 24, from 4 s after it says so |
| SGLang says that it is warming up | calls are held for 19 s | it gets none |
| Abandoned requests fill a server | a short call waits 94 s | 0.1 s, for calls sent 6 s after the clients left |

## The rule

A failure counts only if a sound server gave it, and nothing that a tenant sends can show a server to be unsound.

| option | verdict |
|---|---|
| Eject after some failures in a row, as Envoy does | Not built. llama.cpp answers 500 to a bad chat, so one tenant could eject every quiet server. And a server can fail everything with 400, which such a count must ignore |
| Eject a server when a peer answers what it failed | Not built. A bad request must tour the pool before it may fail, and the evidence is on the hosts, which would each have to learn it |
| Send canaries all the time | Not built. Hosted APIs bill them, and calls would still fail between two canaries |
| **Send a canary after a failure, and let the failure wait for it** | Chosen. Even the first call is saved, a bad request is sent once, and a sound server that fails nothing pays nothing |

It replaced three special cases: a 30 s bench for a spent quota, the same for a 401, 403 or 404 from a server that had never answered,
and a list of failures that were free while a server refused work.

The controller only marks a failure as the server's own. The host decides whether another server is left, because a controller knows at most eight peers.
In a pool of 24 with one sound server, some bad servers see no working peer and stay in service. The host rules them out one by one for each call.

A short context is no reason to eject. During a rolling change the first server to get a longer one would be left with all the work.
Routing by an estimate of the prompt's tokens was not built either: the refusal is exact and quick, and a chat pays for it once.

## What needed care

- **A sound server may refuse the canary.** Hosted reasoning models refuse `max_tokens`, so a 400 is followed by a request with no options.
  For any other such server, real requests try it again after 30 s, and its canaries are disbelieved while it answers those. So a bad request can cost that kind of server 30 s after an idle spell.
- **An engine's count of requests does not prove that abandoned ones still run.** It includes other ranks and other clients, so a tenant's cancellations could have ejected a shared server. A canary must also fail to get a slot for a second.
  Aborting by id through SGLang's `/abort_request` would free the slots too. It was not built, since no release with the fault was at hand to try it on.
- **SGLang's `/health` cannot be the probe of life.** It waits for a token, so a long prefill would look like a pause. Its 503 for warming up and shutting down comes at once, so only a quick 503 is believed.
- **A wrong guess.** In simulation, bad requests first took 1.26 s to fail, against 0.01 s before. We blamed the slots that they held while they waited, and freeing those changed nothing.
  The waiting task started after the check that it had asked for, and waited for the next one. In back-to-back bursts the slowest now takes 0.27 s, which is the gap between checks. The slots are still freed, so that bad requests hold up no others.

## Left as it was

429, 502 and 503 still go by `Backoff`: three in a row make other chats prefer the peers for up to 4 s. A canary would pass a limit on tokens that real requests do not, and would spend a limit on requests.

## The timings as built

| A server is unsound if | Stoker notices | It gets work again |
|---|---|---|
| it fails the canary too | at its first failure | once it answers a canary, which it is sent every 2 s. Real requests also try it every 30 s |
| its `/health` says 503, as while it warms up or shuts down | before it gets any work, and then within about 3 s | once the page passes. If that page has never passed, one answered request will do |
| it goes on with abandoned requests, as some SGLang releases do, and so has no slot for a canary | about 2 s after its slots fill. Requests that wait behind those are copied to a peer | once it has a slot |

A server with a shorter context than its peers keeps its work, and is named too. If it refuses a prompt as too long, or cuts a reply at the end of its context, the call goes to a server that lists a longer one, and the chat stays there.
A gateway client's stream that was cut so ends with an error if the second reply begins otherwise.

- A bad request waits for the canary before it fails. That usually adds under 0.3 s, and at most 1.25 s plus the time that the request itself took.
- A server is checked at most four times a second, and a hosted API bills each canary. One that refuses `max_tokens` is asked again without it.
- A pool's only server is checked after three failures in a row, for the warning's sake. No call waits for that.
- A server that answers canaries and fails other requests counts as sound. Each retry of a call goes to a server that has not failed it, if there is one.
- Abandoned requests are seen only through the engine's own adapter, which can ask how many requests it holds.

A server whose API says how long to wait gets no request until then, for an hour at most. Stoker reads `Retry-After` as seconds or a date,
`retry-after-ms`, and Gemini's `retryDelay`. Meanwhile the server finishes the requests that it has, and new ones go to the pool's other servers or wait.
A refusal that names no time may be the request's own fault. So after three refusals or aborts in a row, only that chat waits, for 0.25 s, which doubles up to 4 s.
Other chats prefer the pool's other servers, and are still sent if there are none. No wait is part of a call's `timeout`.

A call may need several requests, as for a repaired chat or an irregular stream. If a later one is refused so, the call waits on that server and keeps what it has been answered.
If the wait is over 2 s and the pool has other servers, a call's first attempt starts again on one of those. It also starts again after about a minute of refusals that name no time, and it is copied meanwhile like any silent request.
