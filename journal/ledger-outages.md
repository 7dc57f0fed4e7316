# Running methods outlast an outage of the ledger

## The problem

With four faults in one window, `peak` had a slowdown of 1.48 at p99 ([many-machines.md](many-machines.md)). A pause of 20 s cannot do that to turns of 450 s. The cause was the lease.
After 3.5 s without the ledger, every sandbox killed every running test, and the longest tests are the ones that decide a turn's time. The simulator gave 1.47 for the same faults, so we worked there.

## Options

| option | verdict |
|---|---|
| A longer lease | Not built. Every lost sandbox would then stall its sessions for that long, and that fault is far more common |
| Stop the work at a lapse, and resume it if the binding still stands | Not built. It needs a second set of kernel timers, and stopped tools see their own timeouts and connections fail |
| Take refused connections to a majority as proof of an outage | Unsafe, since a firewall refuses in the same way |
| Let a shard's owner renew the lease | Not built. A host and a sandbox that are cut off together would go on, so every heir would have to wait for the whole extension |
| Let all the hosts in the membership renew it | Not built. One dead host that nobody has forgotten would turn it off for good |
| **Let all the hosts that have lately contacted the sandbox renew it, for a bounded grace** | Chosen. Each pair of nodes settles it alone, and a lost sandbox still costs 5.5 s |

`protocol/grace.py` has the safety argument. The hard case is a new host on the ledger's side of a cut that has all the old hosts on the other. The sandbox has never heard of it, so that host must wait out the grace.
It cannot tell this from a restart of every node, which therefore holds objects up for 38 s in place of 4. So does the loss of every sandbox for over a minute. On one machine such restarts are usual and
outages of the ledger alone are not. That is why `stoker init` turns the grace on, and `up`, `dev` and existing files leave it off. The grace is stored in each binding, so hosts need not agree on the setting.

The grace does not help if a host has been lost in the last 69 s, or is lost together with the ledger. The leases then lapse as before.

One detail came from reading uvloop. Its clock stands still for a turn, even through a pause, so a host could note a promise as older than it is. A promise is therefore dated at the host's next tick.

## What it gains by itself

Simulated `peak --scale 0.05 --seed 7301` on five hosts, one run each. The window of 900 s has a killed leader, a killed host, a cut of a fifth for 40 s, and 20 s with no ledger.
The drain was 400 s, which left 7 to 8% of the turns unfinished, so both slowdowns are lower bounds.

| `lease_grace_s` | slowdown p99 | p999 | steps that ran twice | short steps around the outage |
|---|---|---|---|---|
| 0 | 1.47 | 1.83 | 1,563 | 3.4 |
| 30 | 1.20 | 1.52 | 455 | **8.3** |

**It has a cost that we had not foreseen.** By our reading, tests that used to start again now finish during the outage, so nearly every agent calls its model in the second that the ledger returns. Those steps queue for some seconds.
Killing the tests had spread them out, by making each agent lose far more time.

`tests/sim/test_grace.py` removes each of four safeguards in turn, and finds two holders each time. By hand, 165 more seeded storms with many outages and a grace of 6 s found nothing. Promises renewed a lease in 157 of them.

## The ledger's own return

In the whole of `peak` on real processes, with eight hosts and the machine's load at 55, steps resolved again 4 to 5 s after the three members were started. No lease lapsed, and short steps were late for another 10 s.
A second run took 7 to 8 s, and an earlier one with saturated hosts took about 14 s. The last one's folders, of 970 MB each, later started in 5.7 to 6.1 s at a load of 10:

| part | seconds |
|---|---|
| The supervisors import their code, read their logs and agree | 1.4 |
| etcd opens its file and reads its log | 1.0 |
| etcd rebuilds its index of keys | 1.9 |
| The election | 0.4 |
| Two members compare hashes | 0.8 to 1.1 |

So the target of 5 s was met in one run of three. Nothing here was changed. The comparison keeps damaged data from clients, and the index follows the count of keys.

## Many shards cost the ledger keys

A commit writes one key for each shard that it touches, so with 4,096 shards nearly every step has its own key. These are from
`benchmarks/ledger_churn.py --trim 60 --keep 0 --fold 0`, with the same bytes. Each is one run, at a load of 45 to 82, which made the latencies useless and let the first run merge more of its commits.

| shards a host, keys a commit | keys held | cores of three members | serves again after, s |
|---|---|---|---|
| 3, 3 | 19,000 | 1.0 | 4.7 |
| 1,024, 14 | 144,000 | 2.1 | 8.7 |

One key for a host's whole commit would undo this, but needs a log for each host. It was not built. We did not find why overhead's p99 had gone from 44 to 53 ms, since the machine was never quiet enough to see 9 ms.
One lead is untested: [ledger-tail.md](ledger-tail.md) found that compacting 250 keys a batch doubles that p99, and 4,096 shards get that batch. etcd 3.5.16 can shorten the sleep between batches, which would let smaller ones keep up.

## Losing one member beside large chats

`benchmarks/real_size.py lost-member` stores two chats of 2 MB a second, and loses a member with its blob server for 10 s. This is one run at a load of 42 to 52. Afterwards every node was killed, and all 365 chats were read again whole.

| the slowest turn that stored a file, ms | killed | frozen | back with an empty disk |
|---|---|---|---|
| a follower | 260 | 405 | 476 |
| the leader | 866 | 749 | 814 |

With no fault it was 461 ms. So a follower costs nothing that shows, and the leader costs its election.
