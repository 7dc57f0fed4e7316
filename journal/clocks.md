# Clocks: expiry counts measured time, and the time of day is put to a vote

## The problem

Expiry compared the date in a row, written by one host, with the date on the host that owned the row later. Either could be wrong. On real
processes, a session that ended on a host two days behind lost its result at the next host's first fold, with `retention_s` a day. A host
that was ahead did the same to everyone's results, and closed waiting sessions. A session that slept for 45 days and then parked was closed as
idle 90 s later, with right clocks: its last record was 45 days old, and a parked row has no timer.

A wrong clock also rang stored timers early, and a session that it touched kept the wrong time for good, since an agent's clock never goes back.

## Expiry

| option | why not |
|---|---|
| require the hosts' clocks to agree | a lone host agrees with itself, and so do hosts on one machine. It does not help with a date that was wrong when it was written |
| etcd leases | SQLite has none, a backup does not keep them, and they delete keys behind the head's guard |
| one counter for the cluster, carried in the beats | it lives in the first ledger and the rows in any, and a backup takes them at different moments |
| measured time, and the dates as well | a row dated in 2099 would never go, and the dates add no safety that the next row lacks |
| **measured time for each shard, in its head** | chosen |

A shard's uptime grows, about once a second, by the least of what the monotonic clock saw, what the wall clock saw, and 5 s. No date enters it, so
an offset adds nothing, a jump of either clock adds at most the real time, and downtime adds nothing. The head already passes from owner to
owner under a guard, so this costs no key. A crash loses the uptime since the last write of the head, at most a fold's interval, which only delays expiry.
A row is stamped when it is written, which is after all that the session did. Rows and heads of format 1 both read as 0, so their age starts at the upgrade.

The price is that a cluster that runs an hour a day keeps results for 24 days. Keeping too long is the error that can be undone, and a
session can now be deleted by hand.

A parked session is never idle. I first meant to close one that had no timer and no unread message, as a test then required. But a session that
parks during a takeover has not replayed, so nobody knows whether it has a timer.

## The time of day

Hosts put their wall clock in their beats, and each ledger member's supervisor writes its own once a second. A value that has changed since the last
read is at most 0.2 s old, which gives an offset to the reader's monotonic clock. Delay only ever makes a sample too low, so the highest of three is used,
and none is taken from a slow read. The median wins, and a tie changes nothing. Between beats a host ignores a jump of its own clock, or one
fifth of a second would be enough to give every busy session the wrong year.

Two hosts cannot outvote each other, which is why the members vote. I first meant to let an outvoted host take the members' time. But then moving the
only host's clock, which is how a user tests a 45-day sleep, would do nothing. So a host takes only another host's time, or keeps what it had.
Seniority among hosts was the other candidate for breaking ties. It spreads a wrong clock if that host happens to start first.

That reason holds in one direction only, since nobody moves a clock back to let time pass. So hosts that are all behind the median now take the members' time.

What is left: a host that starts ahead, with no other host running, uses its own clock for timers. So does `stoker dev`, which also follows a
jump because a laptop's sleep looks the same. Both are reported where there is anything to compare with, and neither deletes anything.

`tests/host/test_wrong_clocks.py` has each case. The corrected clock costs two more calls for each event of the core. `benchmarks/host_cost.py no-op` could not tell it
from noise on a shared machine: a median of 116 µs a step against 117 before, over six runs each, with the space accounting included.
