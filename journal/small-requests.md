# What a small request costs a host

## The problem

After hosts had learnt to [share their time](noisy-clients.md), small requests cost them 11 to 27% more CPU than in 0.3.0. On idle machines I measured 25 to 50% more for a status, with 48 at once.

A profile showed no one cause. The time shares were 4% of the whole, the wrapper of connections and the guard 2% each, and the core's state and the shard's waits 2% each. A host sleeps between requests,
so its caches are cold and every Python call costs about 2 µs. Undoing all of that call by call would have undone the sharing, so I looked for work to remove.

## Changes

- **The client goes to the owner.** It used to pick a host at random, and with three hosts two requests of three were passed on. A host now says in a header when it owns the session's shard, and the client remembers that for the shard.
  A wrong memory costs one forwarded request, whose reply corrects it. Retries, probes and the limits on silence are as before.
- **Small replies are written in one piece**, without aiohttp's general response.
- **A cluster with one tenant no longer paces forwarded requests** in slices of 0.5 ms. Those cut its batches short, and it made about a quarter more commits than 0.3.0.

I measured the three together. The row for plain HTTP below has only the last two.

I also thought of naming the owner in each reply, and keeping that in the session's handle. Every session's first request would then still be passed on, and short sessions have few others.

## Figures

`python benchmarks/interfaces.py requests` gives the CPU time of three hosts and their workers for each request, in ms, with their idle time in it. These are means of four runs of each version, in turns, on two idle virtual machines.
Single runs differ by up to a quarter. The newer version also starts every agent in a worker process, but could still move a busy host's agents to its loop, which is no longer the default. Its client asks for [a generation](late-copies.md) before it opens a session.

| | 0.3.0, one at a time | Now | 0.3.0, 48 at once | Now |
|---|---|---|---|---|
| A status | 1.72 | 1.77 | 0.48 | 0.46 |
| A status by plain HTTP, at any host | 1.67 | 1.95 | 0.44 | 0.48 |
| Sending a message and reading the event | 4.56 | 5.64 | 1.44 | 1.44 |
| Opening a session | 2.67 | 3.90 | 0.76 | 1.32 |

With agents on the host's loop, sending and reading one at a time cost 4.5 and 4.9 ms against 5.5 and 5.3 for 0.3.0 on one machine, and 8.6 and 9.6 against 6.4 and 9.3 on a slower one.

## What is left

- An open is two requests now. A client that made the id at random could make the generation too, from a count that it had seen for that shard. I did not build that, since an old count changes when a late copy is refused.
- A request that is passed on, and that finds its hosts idle, still costs about a sixth more.
