# The ledger's space: a tenant may hold a multiple of what is free

## The problem

Only new sessions were refused, at 80% of the quota and for everyone. Two admitted sessions that kept 500 KB events filled a 128 MiB ledger
to etcd's own limit. From there etcd refused every write, `close` and the hosts' beats included, and hosts reported a lost majority.

## Who is held back

| option | why not |
|---|---|
| equal fixed shares | one busy tenant among ten configured could use a tenth of the ledger |
| a fixed reserve, and pause the largest tenant | the second largest then takes the reserve |
| **a tenant may hold a few times the free space** | chosen. One large tenant stops at 75%, two at 43% each, and each leaves room for the next |

Free space is the quota less the larger of what etcd reports and what the tenants are charged, so overhead and uncompacted history count.
A tenant within an equal part of a quarter of the quota is exempt, so that another's overshoot does not pause it.

Log bytes are charged twice, because a fold copies them before it trims. A fast writer therefore pauses at about half its ceiling for two or three
seconds, while its shards fold everything, and goes on in ever smaller steps. Charging them once would let a writer whose data is all in the log reach 75%, and the next
fold reach 150%. For the same reason a large session is no longer rewritten whole when it ends.

## Counting

Each shard stores its tenants' bytes under `usage/SHARD`. Carrying them in the beats would save those writes, but a dead host's shards would count for
nothing until they were read again, and a paused tenant would run on at each takeover. A shard stores its count, and its host reads all counts and
etcd's size, whenever it has grown by its part of 1/32 of the quota. So the overshoot depends on the size of values, and not on the writer's speed.

**What failed.** Twelve sessions with 15 MB results on a 128 MiB ledger and two hosts: each host accepted a whole share before it heard of the other's.
etcd reached its limit and recovered by itself, the other tenant had 4 of 18 opens refused, and its p99 turn was 1.7 s. A host now counts records that it has yet to
commit as if up to three other hosts had as many. In one more run etcd stayed under its limit, no open was refused, the tenant stopped at 84%, and the p99 was 0.75 s against a
median of 0.09 s. That is still a miss, with values of 11% of the quota.

I also assumed that a cluster with no tokens has the tenant `""`. It is `default`, so such a cluster counted as two tenants and stopped at 75%. A test caught that.

## Getting out

`close` keeps a session's events for `retention_s`, and dropping them under pressure would lose what a client has yet to read. So there is an explicit delete. It
removes the row and the chunks at once, and then logs a `Purged` record, so that the session's records in the log do not bring it back. Waiting for the log to be
trimmed instead would have made every delete copy its shard's whole log. Deleting 100 MB took 0.05 s, and etcd reported under 1 MB nine seconds later.

If live data does fill etcd, as after an upgrade of a full cluster, no host can write, since even a delete moves the head. A member now starts with a limit of 1.25 times its file if that is
more than usual, and restarts itself when compaction has not helped for 5 s. Members do so 5 s apart, and only while all are up.

*The double charge and the key for each shard have since been removed: see [history-in-blobs.md](history-in-blobs.md).*
