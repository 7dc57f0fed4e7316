# A session that cannot be read

**The problem.** It was found by reading. A takeover rebuilt each working session with no handler around it, so one exception ended
the host. The next host took the shard, met the same bytes and ended too. Checksums catch a bad disk, so the likely causes are a bug in
Stoker, or a release that no longer reads what another wrote. A missing chunk did the same, since it was taken for a newer owner's work.

**Catching the exception is not enough.** A shard's log is shared. Compaction trims it once every session in memory has its records in
chunks, and an unreadable session is not in memory. So the next trim, within a minute, would have deleted its newest records.

| option | verdict |
|---|---|
| Stop trimming that shard's log | Not built. The log would grow until every tenant was paused |
| Keep only the log's keys that hold its records | Not built. They also hold other sessions' `Opened` records, which would bring deleted sessions back |
| Add its records as one more chunk, and rewrite its row | Not built. It cannot be done when the row is what cannot be read |
| Copy its records to `aside/`, which owners read as a part of the log | Built. The row and chunks are never touched, and one rule covers a bad row, chunk or record, and a failure in applying one |

A record that cannot be decoded is copied as its raw bytes. A copy is deleted with the stretch of the log in which its session became
readable, and before that stretch's keys, or it could outlive the `Purged` record that cancels it. In memory a stand-in row says `parked`.
Only a session in memory is ever written, so the stand-in cannot reach the ledger.

If the row is unreadable, the tenant is unknown. Answering "not found" would let the owner open the id again and run it twice, so every
request for that id is refused.

**Limits.** A batch of the log that cannot be split into records could belong to any session, so its whole shard stands still. An
unreadable session cannot be deleted, because its sandbox's binding is in the part that cannot be read. A value that fails its checksum
on every replica, as it can under `stoker dev`, never reaches this code, and its shard goes on waiting for the ledger.

**Cost.** Nothing on a step's path. A takeover reads one more range, and keeps a sequence number for each record of the log. Neither was timed.

**Tests.** `tests/host/test_unreadable.py` takes five kinds of damage through three takeovers, trims and both expiries, then undoes the damage
and checks an object's total.
