# Ten times further: 400,000 sessions on 6,500 instances

Nothing was run at this size. The control plane's figures come from `python -m benchmarks.control_cost --fleet 10 64000`
(real code, measured CPU, **simulated** queues); the rest are the whole-`peak` costs multiplied by ten.

Since this was written a working session has come down to 0.6 MB and a replayed entry to 54 µs, and hosts read other ledgers' heads seldom. The three limits stand.

At that size there are 57,000 steps a second, 80,000 working sessions, and about 80 hosts.

## What breaks first

**1. One ledger cluster, at about twice today's size.** Whole `peak` keeps about 2.5 GB in etcd and writes 11 MB/s of
values, which each member turns into about 65 MB/s on its disk. The door shuts at 6.4 GB. Ten times is 25 GB and 650 MB/s
a member. Several clusters already work, but all hosts beat in the first one, and each beat reads every host's beat and
every head in *every* cluster: 80 hosts x 5 a second x (80 + 640 keys) is 290,000 keys a second, against 2,900 today.
That is quadratic, and it is the path that failover depends on.

**2. Every node reports to every host.** Loads are 6,500 instances x 4 a second x 80 hosts, 2.1 million a second, against
21,000. In the simulation control took 8.0 cores where today's fleet takes 1.2 for the same steps. Each host also sends each
node a `Sync` every second, and with 80 hosts nearly every frame carries one message, which is the costliest way to send.
The global round is not the problem: 17 ms.

**3. Takeover and restart grow with the shard.** The shard count is fixed when a cluster is made. With 64, a shard has 1,250
working sessions and about 190,000 live entries: 4 to 5 s of replay, on one survivor, and there are fewer shards than hosts.
With 640 the first problem gets worse. Memory is linear, about 1 MB a working session, and is no limit.

Behind those: any host takes any request, so 80 hosts need 3,160 connections and forward 99% of requests; and a list of
sessions asks all of them.

## Cells

A **cell** is today's cluster, unchanged: one ledger cluster, 64 shards, about 8 hosts, a global controller, and a slice of
each pool, up to about 1,000 instances. Nothing in a cell knows of another, so all three costs stay at today's measured
size, and a bad deploy or a lost ledger reaches a tenth of the sessions.

What is new is small:

- **Which cell has a session.** The id must find its cell for ever, and the first try must be free to go where there is
  room. So ids hash to one of 4,096 *buckets*, and a versioned map gives each bucket a cell. The map lives in a small ledger
  of its own, and clients or a stateless proxy cache it. A cell refuses a bucket that it does not own, and names the version
  that it has. Hashing the tenant into the bucket for all but the largest tenants keeps their shared prefixes in one cell's
  caches.
- **Balance by moving instances, not sessions.** Load in a cell of 40,000 sessions varies by about 1% by chance, and more
  with tenants. Moving an instance is a drain and a join, both of which exist and lose nothing. A fleet controller reads each
  cell's directive about once a minute, and moves instances from cells whose gate holds nobody to cells whose gate does. Its
  state is soft, and nothing waits for it.
- **Moving a bucket**, to add a cell. The old cell marks the bucket frozen under its shards' heads, folds, and the chunks and
  rows are copied; the new cell's heads take them in; then the map changes. A crash at any point leaves either the old owner
  or a frozen bucket whose move is redone. Bindings are released first. That pauses one session in 4,096 for a few seconds.

What it costs: a cell cannot borrow a neighbour's idle slots within a minute, and each warms its own copy of the system
prompts. A tenth of today's fleet already has a slowdown p99 under 1.05, which suggests that pooling beyond a cell is
worth little.

The option that lost is to keep one cluster and thin the quadratic paths: gossip for loads, a tree for beats. It needs no
map, but every protocol would have to be argued again, and one fault could still reach everyone.
