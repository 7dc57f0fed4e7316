# Many cheap shards

**The problem.** With three shards a host, a lost host's sessions fell on three heirs, and a cluster could never have more hosts than it was born with shards. The count cannot change, so it has to start large. But release 0.4.0 could not run 4,096: three idle hosts used 0.94 cores each, and took 1,295 shards from each other with no fault.

All figures are from `benchmarks/shard_cost.py`, with three hosts on a shared 32-core VM whose load was 30 to 58. They are single runs. Compare a step's cost only within one rate, since fixed costs weigh more at the lower one.

| | shards | an idle host, cores | steps a second | a step on its host and the ledger, µs | a listing, s |
|---|---|---|---|---|---|
| 0.4.0 | 12 | 0.025 | 590 | 970, 1,560 | 0.02 |
| 0.4.0 | 4,096 | 0.940 | 580 | 1,780, 1,767 | 0.68 |
| versions, placement by counts, listings by a read, membership from beats | 12 | 0.021 | 590 | 858, 1,453 | 0.03 |
| the same | 4,096 | 0.085 | 590 | 1,254, 1,590 | 0.03 |
| and one timer, one usage and one uptime for the host | 12 | 0.022 | 880 | 657, 1,104 | 0.03 |
| the same | 4,096 | 0.031 | 880 | 699, 1,097 | 0.13 |
| and quiet shards in rotation; 90 s of load, so with compactions | 12 | 0.023 | 870 | 636, 1,002 | 0.04 |
| the same | 4,096 | 0.030 | 860 | 692, 1,055 | 0.10 |

So a step still costs 9% more on its host with 4,096 shards. About half of that is the idle cost, and the rest is a log key and two guards for nearly every record. The rotation gained no more than the noise, though the profile had put the visits at a tenth of an idle host. What is left for each shard is `Accounts.recount` and the sum of live sessions.

## Learning of moves

A beat used to read every head. The options were:

- **One version key.** Every move would make every host read 4,096 heads, which an earlier measurement put at 21 ms of its loop. Balance moves shards for minutes on end.
- **A log of moves,** or a notice from each host. Both need cleaning, and a transaction that lands late can hide a move.
- **etcd's filter by revision.** The server still visits every key, and heads also change with each compaction.
- **A version for each 256 shards,** which was built. A beat reads 16 small keys, and a move costs each host 256 heads. Heirs get runs of neighbours, so a move touches few blocks.

The value is the shard, epoch and owner of one of the moves, which never repeats. Writes do not depend on the versions, since each still compares its head. Listings do: a host reads the versions to prove that it owns its shards, where it used to write every head. The audit catches a copy without that read (`--without early-listing`).

A head's sequence number changes without its version, so an heir reads heads again just before it takes them. If a guard still fails, it sends the batch again without the heads that changed.

Beats and heads used to be one snapshot. Now a head can name a host that started after the last beat, and that would look dead. So an owner counts as gone only by a beat that began after it was seen in a head. The first test of this varied the timing over eight seeds, and passed with the safeguard removed. The present one forces the order.

**Release 0.4.0** writes no versions. Its protocol differs, so an upgrade stops its hosts first. If one is left running, its beat lacks `writes_versions`, and the others read all heads at each beat while it lives. It cannot decode a head of format 4, so it can never take a shard from a newer host, and the listing's proof holds.

## Membership

Polling every 2 s would have cut the Raft writes by four, and made drains slower. A read from one member can be stale for as long as that member is cut off. Instead the beat reads the version, and each `Sync` passes it on. An instance node then makes no reads of it at all, and polls as before if no host has told it for 1.5 s. The version is only a hint to read the ledger.

A drained node's entry is removed after ten minutes of silence. Its drain stays, or a machine that returned from maintenance would get work. So does the last entry of a pool, or the calls that wait for it would fail.

## What else grew with the count

| | found by | now |
|---|---|---|
| A transaction has 100 guards, so 50 shards. On a ledger that takes 50 ms, a host could commit 1,000 steps a second | reading, then a simulated test | four transactions side by side, and [later 24](peak-with-many-shards.md) |
| A backup read three ranges for each shard: 28.7 s, against 3.5 s with 12 | measuring | at most 64 groups of ranges: 5.8 s, with a fifth fewer keys |
| Each shard listed its blobs every ten minutes, which is seven listings a second | reading; the idle measurement is too short to see it | a quiet shard skips 15 sweeps |
| Each controller kept a table for every shard that it had seen, and a `Sync` visited each shard in each controller | reading | one table by key |
| A client learnt one shard from each reply | reading | it asks a host for all its shards after a wrong guess |

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

Each shard has a **head**: epoch, owner and sequence number. Every write to the shard compares the head. An append also requires its log key to be absent, and every other write advances the head. So a deposed host, or a transaction that timed out and arrives late, changes nothing. Every message to a controller carries the epoch, and a lower one is ignored.

Hosts send a heartbeat (a beat) through the ledger five times a second. After 1 s without a beat, the others share that host's shards. A host counts as strained if several of its recent beats were late, as on a starved machine. When strained hosts keep missing their beats, the wait for them doubles, up to 8 s, unless their ports refuse connections. The wait for instance nodes that keep coming back grows in the same way. A host gives its shards up when another has just heard from over twice as many instances of some pool, or when it is cut off from most other hosts. It answers a client only after a commit that was made since the request came, which proves that it still owns the shard; provisional tokens need none, and a listing reads the owners' versions instead.

Each block of 256 shards has a **version**, which changes in the same transaction as any of their owners. A beat reads the versions, and a host reads a block's heads only when its version has changed. The beat also reads the membership's version, which hosts pass on to instance nodes. A node polls the ledger for it only while no host does so.

Every host works out from the counts of shards how many each should have. A lost host's shards are divided among all the survivors. A host that drains, or has more than its share, first hands over its shards that have no working session. The others go in rounds, with about 16 working sessions for each host that takes some. The next round begins when those have replayed, or in a drain after 2 s. For balance, one host gives at a time, and it begins only after a second in which nothing has moved or replayed.

A host with 16 or more working sessions commits on the next beat of the wall clock, every `commit_every_ms`. Busy tool workers send their results in batches just before it. It commits at once if it has fewer, if its last commit overran the beat, or if a step waits for a new binding. Clock skew costs a step at most one beat. One transaction holds the records of 50 shards, and a commit may be 24 transactions side by side.

Records are ordered only within a session. A session with little waiting goes in the next commit, and those with much take turns with 200 KB of room in each transaction. A record of over 32 KB is first written to blobs, and only its own session waits for that. A host writes a tenant's records of over 250 KB one at a time, and rests after each, which leaves the disks free for the log.

A read commits an empty entry and then reads one member at that revision. etcd's own linearizable reads are not used.
