# Thousands of blob reads at once

## The problem

In [the run of ten cells](ten-cells.md), hosts that each loaded about 1,700 sessions at once timed out on their reads of blobs for minutes.

`python benchmarks/blob_store.py --tls crowd` shows it on loopback, with three real members. It reads 1,700 blobs at once, with a mean of 60 KB, and repeats each read that fails. Even an idle client made about 1,800 TLS connections for them, where 16 would do. With a quarter of a core, 1,621 reads timed out, though the members were healthy. Most crowds did end within 40 s, so **the cause is reproduced, but not the minutes**. The fix has not run on many machines.

## The cause

The client took its own delays for the members'.

1. A read asked the next member after 50 ms, and gave up after 5 s. Both times included its wait for one of the client's 16 connections, so nearly every read of a crowd asked all three members.
2. The requests that lost were cancelled, which closed their connections. Many were cancelled in their handshakes, before they had asked anything.
3. Those handshakes took the client's CPU, and the queue moved more slowly still.

Writes and listings had the same deadline, and lost their connections when it passed.

## The rule

**Only a member's own time counts against it, and a request that was sent runs to its end.**

- A request's deadline begins when it has a connection's slot. A caller that leaves withdraws only a request that is still waiting. When a request fails, those that wait behind it fail too, so a silent member costs one deadline however long its queue is.
- Reads queue before they choose a member, 64 small and 8 large at a time. So only the first of a crowd pay 50 ms to find that a member is frozen. A read gives its place up once it has asked every member, or a few reads that need the frozen one would hold up the rest.
- Both timers count in 25 ticks, and a turn of the event loop is at most one tick. A host whose turns take 20 ms therefore waits 0.5 s before it asks the next member. That is the price of the rule, and later reads start with the member that answered.

## Before and after

Three pairs of runs, in turn, on four cores that the client shared with the members. Other tests overloaded the machine during the second and third pairs, so trust the counts more than the times. "Turns" means that other work took so long in each turn of the client's loop.

| 1,700 at once | Before: s | Failures | New connections | After: s | Failures | New connections |
|---|---|---|---|---|---|---|
| Reads | 5.8, 17.8, 9.3 | 0 to 1,926 | 1,779 to 2,836 | 1.2, 1.4, 4.5 | 0 | 27 to 32 |
| Reads, a quarter of a core | 20.4, 26.4, 37.5 | 1,621 to 3,867 | 802 to 2,977 | 3.2, 4.3, 4.3 | 0 | 0 |
| Reads, turns of 20 ms | 11.2, 30.4, 15.0 | 879 to 2,956 | 2,299 to 3,334 | 7.5, 7.6, 10.7 | 0 | 0 |
| Reads, turns of 60 ms | 26.9, over 40, 39.0 | 2,701 to 5,206 | 2,883 to 3,553 | 20.5, 20.5, 26.9 | 0 | 0 |
| Reads, the first member frozen | 2.4, 8.1, 8.5 | 0 to 625 | 886 to 2,209 | 1.0, 1.6, 1.2 | 0 | 0 |
| Reads, the first member lost | 2.6, 8.2, 9.8 | 0 to 829 | 2,856 to 3,414 tried | 0.9, 1.4, 1.1 | 0 | 20 tried |
| Writes | 3.3, 7.5, 6.4 | 0 to 235 | 44 to 139 | 3.8, 4.7, 5.7 | 0 | 15 to 20 |
| Writes, a quarter of a core | 5.8, 19.6, 30.7 | 0 to 2,650 | 44 to 637 | 6.0, 21.7, 8.8 | 0 | 0 |
| Writes, turns of 20 ms | 8.6, 16.2, 24.4 | 491 to 1,787 | 85 to 314 | 8.7, 11.3, 11.7 | 0 | 0 |

Writes no longer fail, but they are no faster. In one pair of runs with 300 blobs of 2 MB, reads on a quarter of a core went from 8.8 s and 67 failures to 5.8 s and none. Single calls did not change beyond the noise: a read of 16 KB took 1.4 ms before and 1.2 after, and one of 600 KB 2.3 and 2.4.

A host with long turns still reads only 16 blobs in about three turns. Putting many sessions' reads into one request would lift that, and was not built.

## What each part gains

One run each, of the reads on a quarter of a core, on the overloaded machine.

| | s | Failures | Requests | New connections |
|---|---|---|---|---|
| The whole rule, from above | 3.2 to 4.3 | 0 | 1,700 | 0 |
| Without the readers' queue | 14.7 | 0 | 4,532 | 0 |
| Without the ticks | 8.8 | 0 | 4,449 | 0 |
| A sent request can be cancelled | 3.1 | 0 | 1,700 | 0 |
| The old client, with one TLS context for all its connections | 25.7 | 2,646 | 1,995 | 2,611 |

Keeping a cancelled request's connection gains nothing here, since no read looks late any more. It matters when members really are slow: with the first one frozen, cancelling cost 87 new connections in place of none.

## What failed

- **Reusing the TLS context** is not the cure, as the last row shows. Each connection still loads the certificate anew, which is how it finds a renewed one.
- **The first version let 16 reads through at a time,** one for each connection. It had no failures, but with turns of 20 ms it took 20 s, twice as long as the old client. A read needs about nine turns, and holds its connection for only three or four.

`tests/blobs/test_crowds.py` counts requests and connections on real sockets, with a clock that the test moves. Its first four tests fail on the old client. The other two guard what that client did well: passing a frozen member, and giving up on silent ones.
