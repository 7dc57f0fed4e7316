# A benchmark of the path that users take

`peak` has no viewers, offers no tools, and uses no TLS. A study with a mock of vLLM estimated that those cost 5 to 19 times what `peak` does. `production` measures it, and [the first table](where-the-time-goes.md) found 6.8.

## The stand-in stays in Python

The study's mock was in C, and its advice was that a stand-in must be native. I tried templated bytes first. In a profile at about 13,000 tokens a second, a third of the stand-in's samples were in the socket's write and a third in the event loop, which C would have too. So C could save a third at most, and would need a second copy of the cache and the scheduler.

| Cost a token, with each request's own cost counted in | 83,000 tokens a second | 187,000 |
|---|---|---|
| Stand-ins | 30 µs | 18 µs |
| Viewers, through the public client and TLS | 36 µs | 16 µs |

Both fall when tokens travel together. Neither is cheap enough to share 32 cores with the whole size.

The echoed ids are cut from one list that was rendered in advance. The true ids of a stand-in are ten digits long, which would double the echo, and would have to be rendered for each call.

## Timing a token without changing the text

The mock wrote times into its text. Here a reply is a function of its prompt, and every answer is checked, so that would not do. The stand-in and the viewer each note the time of every 251st character instead, and the report joins the two by a hash of the reply's first 24 characters. That hash also sets the first mark, so the marks are even over all tokens. It needs no label on each call, and works for frameworks and the gateway too.

A token's time is that of the engine step that made it. So it counts the wait for a `stream_interval`, and a late stand-in makes the text late instead of hiding it.

## What I got wrong

- **The viewers' own garbage collector made the text look late.** The first valid run, at a scale of 0.08, had a p99 of 220 ms in every slice, whatever its load. Its generators were 168 ms late at p99. The client leaves a cycle at each read, and generators collected 100,000 objects at a time, in 160 ms. With rounds of 2,000 they were 5 to 8 ms late. Read `lag_ms` before `token_lag_ms`.
- **A viewer gave up on a silent host after 2 s.** When a shared disk stalled the ledger, it attached again and had lost the ends of 11 replies. It now changes hosts only in runs with faults.
- **`wrong_text` first asked only whether some agent was given that text.** A test that swapped two viewers' text passed. It now matches the turn and the agent. The baseline has the weaker check.

## Old sessions

A history is a real turn, at the stand-ins' real speed. Instant replies would be quicker, but the policy learns its costs by watching, and would begin the run with wrong ones. Tool results with no model calls would be quicker too, but waking would then be cheaper than it really is. The price is 69 s for `production`, and 17 minutes for chats of 2 MB, at any scale.

## Frameworks

Each framework runs its own loop, and calls a tool in its own style. That tool hands the reply to the workload's script and waits for the next message, so one script and one reference serve every style. A durable agent may open no file, so these agents append their records to one that was opened at import.

## What is left

[A later entry](cheap-tokens.md#the-harness) made the stand-ins cheaper, shared the probes, and played faults with viewers.

- `lay_out` now gives a stand-in process 28,000 watched tokens a second, where it gave 70,000. No large run has used that default yet.
- The faults `deploy`, `starve` and `slow-disk`, and each fault's `longest_wait_s` and `recovered_s`.
- A reply that is never shown counts in `live_text.not_live`, and over 1% of those make a run invalid. At first faults excused them, since a resumed viewer did not get the replies that it had missed.
- The planner of a framework's kind is plain, so no framework holds a chat of 2 MB.
- Each open viewer's client probes its host twice a second while its stream is quiet. A browser would not.
