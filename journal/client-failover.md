# The client: noticing a silent host among 40,000 waits

## The problem

A paused or cut-off host sends nothing, and neither does a healthy one whose session is still thinking.
The client must tell them apart in about 2 s, for thousands of long polls and streams in each process,
and must never turn a retry into a second turn.

## Options

| Option | Notices in | Cost |
|---|---|---|
| TCP keep-alive or `TCP_USER_TIMEOUT` | never, for a paused process: its kernel answers | none |
| A heartbeat on every stream, or polls of 1 s | 2 s | grows with the streams; measured below |
| One probe of `/ready` for each host that has requests outstanding | 1.5 s | two requests a second a host |

With 5,000 quiet streams on three hosts (`benchmarks/interfaces.py streams`, with `HEARTBEAT_S` changed;
an 8-core AMD EPYC VM, one run each; the hosts' figure includes all that they do when idle):

| Heartbeat | Hosts' CPU | Client's CPU |
|---|---|---|
| 1 s | 0.79 cores | 0.25 cores |
| 30 s, and the probe | 0.11 cores | 0.03 cores |

At 40,000 streams, heartbeats of 1 s would take over 5 cores, which is the whole runtime's budget.

The probe won. When a host has been silent for six ticks of 250 ms, every deadline that waits on it is
moved to now, and each request goes to another host by the path that any failure takes. Streams keep a
30 s heartbeat for proxies' sake, and as the fallback behind a load balancer, where the probe may reach
a different host. With a host stopped by SIGSTOP, 50 opens and a round trip finished in 1.5 to 1.6 s,
the takeover of its shards included (`benchmarks/interfaces.py failover`).

## Details that turned out to matter

- **Silence is counted in ticks, not seconds.** A client whose own loop stalls for 2 s would otherwise blame
  every host and reconnect every stream at once. With no other host to go to, the limit is 5 s.
- **The probe has its own connection**, and quick requests share a pool of 512 a host. The first version
  had one unbounded pool, so `gather` over 40,000 opens asked for 40,000 sockets.
- **"Not ready" is not "gone".** During a takeover no host is ready. The first version took that for having no
  other host, and could prefer the paused one. Choosing a host and giving up on one now use separate flags.
- **A retried long poll does not wait.** At first a failure, a healthy wait of 20 s and a second failure
  counted as one outage of 20 s, so `stoker result` would have given up in a rolling restart.
- **Writes are PUTs to an id that the client makes.** A POST with an optional idempotency key makes the
  unsafe call the easy one. The price is that curl users must invent ids.
- **Routing to the shard's owner was not built.** It would save a hop on about two requests a turn, beside
  some 280 steps, and clients would have to follow ownership.

The blocking client is the async one on a thread. Generating it from the async source, or a second one on
a blocking HTTP library, would need a thread for the probe all the same.

## Untested

Real packet loss between client and host (the tests use a silent proxy, and the benchmark SIGSTOP), and
any load balancer.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

**Failover.** The client makes session and message ids before the first try, so its retries never start a
second turn. To be safe across a restart of your own process too, pass `id=` and save `session.cursor`.
A host with requests outstanding is probed twice a second. After 1.5 s of silence (5 s if there is no other
host) its requests and streams move, and no event is skipped or repeated. Behind a load balancer the probe
may reach another host, and a paused one is then noticed only after 30 to 60 s.
A request whose bytes are still moving is left to finish, however slow the link.
A proxy's 408, 429, 502, 503 or 504 counts as an outage. In an outage a client retries at most 200 requests a second, and speeds up as soon as they succeed.

**Choosing a host.** The client learns from replies which host owns each shard, and sends a session's requests straight there. Give it every host's address, not a load balancer's, to spare the hosts that hop.

**Reused ids.** The client names the session's generation in its requests, so a try that lands late never opens a session again or reaches a later one.
Learning the generation costs `open` one more request, and likewise the first call but `status` through a handle from `session(id)`. After its first call, a handle raises `NotFound` if its session has been
deleted, even if another has the id. A proxy may repeat any request, so `open` raises `Gone` whenever the session may have run and been deleted during the call.

**Tries that got no answer.** Such a try may land at any time. If a later try is then refused, the client raises `Unavailable` with the refusal as its `__cause__`, and
names the id of the session or message. Repeat the call with that `id`. `Conflict`, `Gone` and a session's `NotFound` are raised as they are, since no try can land after them.

**Waiting.** The client repeats any request that gets a 503, as a send does while its session is still being replayed or its tenant is paused. After `timeout_s`
it raises `Unavailable` with the host's reason. Once a request has waited for 5 s, in an outage or in line at the door, the logger `stoker.client` also
warns with that reason, at most once a minute. A first try that a live host is working on is not cut short at `timeout_s`, and any try gets 1.5 s.

## Probes that kept a host down

In the whole `production` on many machines, six hosts that had once been starved stayed 96% busy with two shards each. They spent 84% of that in handshakes, for about 210 connections a second each, all of which were reset before any request. The clients of one loop shared their probes of a usable host, but each probed an unusable one by itself, and gave up after 1.5 s. With 9,000 clients, the queue of handshakes was always longer than that. This cause is from reading the code.

Now one probe of a URL is under way for each event loop, and the other clients take its answer at their next tick. In a test with 200 clients, 15 s of silence costs at most 22 probes. It has not run on many machines. Clients in separate processes still probe separately, with no back-off.
