# The ledger's supervisor

## The problem

Raft trusts a member's disk. Let A and B confirm 100 writes while C is down, stop everything, and bring B back on an
older disk. B and C elect a leader, and all 100 are gone. `test_bare_etcd_loses_confirmed_writes_to_an_old_disk`
does just that, and passes. A disk cannot tell that it is old, so no local check helps.

## Options

| | why not |
|---|---|
| Start all members together | Whoever times out first wins. It lost the writes in 2 of 6 earlier trials |
| Compare with a marker file | It rolls back with the disk |
| Rejoin as a learner after every restart | Safe, but copies the whole ledger each time, and cannot start a cluster that is wholly down |
| Start when a majority has reported its logs | B and C are such a majority |
| Trust the highest revision that a host has seen | The host that saw the last write may be down too. It can veto, and a node that sees the ledger go back does exit |

## What we chose

A member starts only after the others commit a **barrier** without it, or, with no majority running, after **every**
member has reported its log. Then exactly a majority runs, with the freshest log in it. `admission.py` holds the
argument, and a property test checks that no majority of the starters lacks a confirmed entry.

The price is availability in one case: two members stop and only one returns. Plain etcd would carry on; we wait for
the third or for `force-start`, since this looks exactly like the case above.

The barrier alone makes an old disk safe to vote. But etcd then panics or not, depending on whether the leader has
changed. So each supervisor also records its position in the ledger every second, and a member behind its record
rejoins as a learner. One that is behind by less than that and panics is rejoined for failing to start.

Positions are read from the write-ahead log's files. A stopped etcd cannot be asked, and one without a majority does
not answer.

## What went wrong on the way

- **`--force-new-cluster` lost a write that the disk held.** It drops entries past the stored commit index, which trails
  the log and is not synced. The test lost key 20 of 20 in both of its runs. The supervisor now appends a record that
  commits the whole log first.
- **Two members that join at once hang for ever.** Each has bound its port, and asks the other's version with no timeout.
  It struck a new cluster of five whose last two founders were a little late, and only the random fault test on a busy
  machine showed it. A late founder now starts as a founder, and etcd admits only one learner at a time.
- **A crash of all while one is rejoining.** On paper, the learner has a fresh log, is chosen to start, and cannot vote,
  so the others wait for ever. A synced mark now keeps it out of the count, though it may still veto.
- **Replacing by name flaps.** On paper again: the old machine returns with the old file and evicts its successor. So a
  supervisor only ever removes its own address, and evicting another is the operator's one command.
- **etcd's JSON gateway is on by default, with any origin allowed**, so a web page could write to a ledger on loopback.
  It is off.
- **At its quota etcd refuses any transaction with a put**, and our deletes all advance a head. So etcd gets 25% more than
  hosts are told of.

## Measured

`python benchmarks/ledger_faults.py --mib 500`, etcd 3.4.16, on a busy 32-core machine, one run:

| | seconds |
|---|---|
| From killing the leader to the next commit, 8 times | 0.57 to 1.25 |
| From pausing it, 8 times | 0.81 to 0.82 |
| First start | 1.4 |
| One member restarts, until it votes | 2.2 |
| One member returns empty, until it votes | 2.7 |
| All restart, until all vote | 3.6 |
| Reading the 500 MiB, and backing it up | 2.6 and 4.4 |

A later run with 20 MiB, on the final settings and a busier machine, gave stalls of 0.53 to 1.09 s and 0.82 to 1.22 s,
and 7.0 s for the empty member. Rejoining takes about 6 s longer now and then, which matches etcd's own retry period.

`tests/ledger/test_random_faults.py` overlaps kills, pauses, wipes and rollbacks under a writer. With
`LEDGER_FAULT_ROUNDS=40` it lost nothing and always recovered, on three and on five members, with etcd 3.4.23 and 3.5.30.

## Not covered

A majority of disks rolled back together. A disk that lies about `fsync`. The tests kill processes, so they do not
drop unsynced pages as a power cut does. etcd 3.6 and 3.7 could not be had here. `ledger-against-etcd.md` has what a later reading found.

## As built

These details were in the manual, and moved here when it was shortened for release 0.5.0.

From 3.5 on, etcd does not time out its peers' streams, so after a partition a member could stay silent for as long again,
up to two minutes. Its supervisor prevents that by setting a 4 s limit on etcd's sockets. In the same way it keeps
a joining member from waiting for a frozen one. This needs Linux 5.6 and
the right to trace a child, which a container may grant only with `CAP_SYS_PTRACE`. Without them the supervisor logs a
warning and `make etcd` fetches 3.4, which is the one to use. On any etcd, proving a stop needs them too.

The proof is a digest of the log. If only etcd has died and no majority runs, its supervisor starts it again at once.
Otherwise, as after SIGTERM, the supervisor leaves the digest with witnesses, which must run from then on. They are the
first members in the file that ran when it stopped: one of three, or two of five.

There is a digest only if the log ends exactly where etcd stopped writing, which the supervisor learns from the
kernel by sharing etcd's descriptor. So an old image never passes, whenever it is copied over the files. There is no
proof if etcd dies before it serves, or within 0.2 s of beginning a new 64 MB segment of its log. etcd deletes no old
segments while its supervisor is paused.

Each value is stored with a checksum of itself and its key, under `stoker dev` too. A value that fails it is never
returned: the node reads from another member, and asks the supervisors to check their data. After an upgrade from
format 1 or 2, the hosts add the checksums in one pass beside the load, to each value as a majority of the members holds
it. The pass rewrites a tenth of `quota_bytes` a minute at most, and goes on after a restart. In a ledger that is over
two thirds full it waits for the old copies to be compacted, so it rests during a backup.

To check a member, its supervisor compares its revision and a hash of all its data with a majority's. It does so each
time etcd starts, every 10 minutes while the member follows, and when any member's revision is too low, which each
supervisor looks for about once a second. Where members differ, the checksums show which is
wrong, or else the majority does. The wrong one copies the ledger as soon as the others can do without its vote. A
member applies no write while it hashes, so the leader is asked only when the followers are too few.

A node that finds one member behind asks the others before it concludes that the ledger has gone back in time. A backup
is taken at a revision that a majority confirms, and reads only from members that agree. A client that has only just
started takes no answer from below a revision that two members have reached. If only one sound member answers it, it may
read old values from a damaged follower until that one's check ends.

Nodes use a member only after its first check, and `stoker ledger members` shows it as `starting` until then. They
ask its supervisor once for each connection, so **every node must be able to reach the `supervisor` addresses**.

An etcd that hangs as it starts is stopped after 10 s, and 50 s more for each GB of its file. A member that dies while it copies the ledger loses its turn after 5 s. A leader whose connections keep breaking hands the lead over after about 3 s.

A member's resident memory is its file, which the kernel maps and can page out, and its heap. The file holds the live
data and one to two minutes of writes. CPU and heap follow the number of
keys, and a commit writes one for each shard that it touches.

Old revisions are compacted once the ledger has grown by an eighth, at most every 30 s and at least every 5 minutes.

Supervisors start etcd with `GOMAXPROCS=4` and `GOGC=200`, and nodes start with
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. A value in the environment wins. `GOGC=100` takes about 30% off etcd's heap,
and costs CPU and slow commits. `ETCD_*` variables are ignored, and members never use `HTTP_PROXY` or `HTTPS_PROXY`.
