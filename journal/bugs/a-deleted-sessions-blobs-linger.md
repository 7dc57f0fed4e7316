# Blobs were still on disk 80 s after every session had been deleted

**Found by** a promise check, which saw four and did not trace them.

**What I ran.** Three sessions with large results and a durable directory, on real processes with three ledger members. They were deleted, and the files of all members were counted.

| seconds after the deletion | 0 | 80 | 130 | 200 | 450 | 620 | 760 |
|---|---|---|---|---|---|---|---|
| no call was cancelled | 396 | 396 | 396 | 0 | | | |
| calls under a sweep of timeouts | 207 | 207 | 207 | 36 | 36 | 12 | 0 |

**Cause.** Nothing leaks. A blob is deleted once the log that names it has been trimmed, within a minute, and its file then stays for two minutes so that a backup can read it. Files that a sandbox saved for a call which was cancelled before its commit are in no record. The shard's sweep finds those, within ten minutes.

**Not changed.** A deletion could bring the sweep forward, but each sweep asks every member for a listing and looks at every row. The manual now gives both times.
