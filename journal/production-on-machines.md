# The whole `production` on many machines

## The questions

One machine of 32 cores [holds 0.22 of `production`](where-the-time-goes.md), and [the log in frames](log-in-frames.md) has run only over loopback, with no sessions, blobs or TLS. These need more machines:

1. Is the whole `production` valid, with its 40,000 sessions all watched? What are its p99 slowdown and its time to the first token, where does its time go, and how many times the cores of `peak` does it take? It needs about 50 cores for Stoker and 35 for the stand-ins and viewers, in processes that must each stay well under one core.
2. At a full cell's load, does the log in frames hold with a real network and a disk for each member? What happens when a follower is starved, the leader is away, a disk is slow, a member loses power, and one is replaced by an empty one? How do keys do on the same machines?
