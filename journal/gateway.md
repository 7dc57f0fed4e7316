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
