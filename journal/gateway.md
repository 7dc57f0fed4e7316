# Serving agents that know nothing of Stoker

## The problem

An unchanged agent sends its whole chat with every call, to any host. Storing each request whole is quadratic: a
developer in `peak` makes about 19 calls on a chat that ends near 80 KB. And the call should get what a workflow's
gets: durability, the door, affinity and cache lifetime.

## The shape

One session for each `X-Session-ID`, running a built-in agent that is written on the public workflow API. A request is a
message to it, the model call is an ordinary future, and the reply is an event. It has its own version, so a deploy
of the user's app never parks it.

| option | why not |
|---|---|
| A session for each agent | the door could refuse the second agent of an admitted session |
| A child agent for each request | a chat passed to a child is a copy, so every call would lose its server |
| A path inside the host, beside workflows | a second implementation of retries, takeover and replay |

The price is three commits in a row for a call, where a workflow has one, and a reply stored twice: in the journal
and as an event.

## Sending only what is new

The host that takes a request holds no state, so it guesses: the session has everything up to the last assistant
message. It sends a digest of that, and the rest. If the agent lacks it, the next try includes the assistant message,
since clients often strip its reasoning, and the last try is whole. A table of digests on each host would have been wrong
whenever a load balancer changed host. Digests ignore key order and empty fields, because the official client echoes
a reply with `refusal: null` and the like. Tool schemas travel the same way.

A random test branches, edits and truncates chats across two hosts while the agent sheds its history, and checks each
reply against the reference. So a wrong base would show as a wrong answer.

`python benchmarks/gateway_calls.py`: the median of one client's calls to a model that takes no time, in ms, on three
etcd members and a shared machine.

| chat | direct | through Stoker | if each call rewrites the first message |
|---|---|---|---|
| 2 KB, no session | 0.4 | 23.8 | |
| 2 KB and growing | 0.3 | 16.1 | |
| 80 KB | 0.4 | 18.2 | 38.2 |
| 800 KB | 2.0 | 29.6 | 72.1 |

## Smaller decisions

- One reader of a session's events for each host. With one for each request, seven sibling agents would each wake for
  every reply.
- A stream's headers wait for its first text, so that a refusal or too long a context keeps its HTTP status.
- After a retry a stream goes on only while the new text agrees with what was sent. Splicing would give the client a
  reply that no model made and the ledger does not hold.
- The host keeps a refused client's ticket for it, since the client does not know to bring one.
- Found in review: a session that always had a call under way never shed its history, and one that was full left
  its requests waiting for an event that could not be stored. Now new requests pause, and the session fails.

## What it gains on `stock`

On `98a9629` it gives 1.10 / 2.60 / 0.977 against sglang's 1.14 / 4.14 / 0.959, side by side (scale 0.02, speed 3, seed 101), and `first_step_s.p99` is
1.4 s. The door now sheds short turns only for steps that break the promise, and not for misses ([crowds.md](crowds.md)). A call's overhead also fell, and
no run tells the two apart. What follows is from before.

**On real processes it had not shown a gain in slowdown.** It keeps more of the cache and, on a quiet machine, has better
short steps. `stoker bench stock --scale 0.02 --speed 2.5 --set run.drain_s=1500 --peer NAME`, one run each, as
`slowdown.p99` / `short_steps.p99_warm` / hit rate:

| sessions | gateway | sglang | vllm-sticky |
|---|---|---|---|
| 28,000 | 1.09 / 2.16 / 0.981 | 1.09 / 2.66 / 0.971 (busy) | 1.09 / 2.47 / 0.970 |
| 34,000 | 1.66 / 3.51 / 0.975 | 1.22 / 6.34 / 0.943 (busy) | 1.58 / 13.5 / 0.931 |
| 34,000, seed 2 | 2.83 / 17.2 / 0.974 (busy) | 1.26 / 7.35 / 0.938 (busy) | |

"Busy" ran on a shared 32-core machine at a load of up to 90, which hurts three commits far more than one hop. The others
ran on an 8-core AMD EPYC VM.

The lost slowdown is before a turn's first call: `first_step_s.p99` was 180 s and 577 s. That points to the door, since the gate
never holds a session that has taken a step. The policy sees a gateway session as many tiny turns of one agent, so the door is
its only brake, and the newcomers that it refuses become the tail. At speed 10, where the commits count tenfold, the gateway gave
1.29 / 6.58 at 30,000 against vllm-sticky's 1.11 / 3.60.

**Simulated**, with `experiments/gateway/simulated.py` at scale 0.02 and speed 1, the door never shut:

| sessions | gateway, `aware` | gateway, `sticky` |
|---|---|---|
| 30,000 | 1.09 / 2.20 / 0.978 | 1.10 / 3.33 / 0.962 |
| 34,000 | 1.10 / 2.74 / 0.974 | 1.16 / 5.40 / 0.944 |

So the gain is there if the door stays open. Why it shuts on real processes is not known; overhead that a higher speed magnifies
may be counted as late short steps. Next: a real run at speed 1, and telling the policy that each chat is an agent.

Since then, only requests with an idempotency key are stored: see [gateway-direct-calls.md](gateway-direct-calls.md).

## The limits of a session of keyed requests

Such a request takes three commits, and is a future of the session `chat:TENANT:ID`, which `stoker show` can explain. Only `X-Session-ID` and
`X-Agent-ID` count for it, and its chat is found only among that session's other keyed requests. Without `X-Session-ID`, each key is a session of its own.

- Only a request's new messages are stored, and its tool schemas once. A chat whose earlier messages have changed is stored again.
- A session that is quiet for five to ten minutes drops its chats, and keeps its last 4,096 keys. It is closed after `idle_expiry_s`.
- If the client disconnects, the call goes on for two more minutes, or for as long again as it has run if that is longer. After that it is aborted
  as soon as no client waits. That wait doubles each time for one key, so a call that is only slow still ends. If the client's host stops, the call runs to its end.
- A session sheds its history while none of its calls is under way. If 8,192 requests or 128 MiB pass without such a moment, new requests wait up to 5 s for one.
- A session holds up to 256 MiB, and has at most 8,192 calls under way. From 192 MiB on, new requests wait until those calls have ended. From 208 MiB on, they get 503
  after 60 s. A reply is stored twice, and one that finds no room fails only its own request.

A tenant can read, cancel and close its own sessions of keyed requests through the sessions API, but cannot send them messages. An `X-Session-ID` that cannot be part of an id
is hashed, to `chat:` and 32 hex digits. The sessions API refuses, with 403, to open `chat:TENANT:...` for another tenant, and where there are other tenants it refuses the hashed form too.
If a session already had such an id, it keeps it, and the gateway uses another.
