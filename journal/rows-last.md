# Reading the rows last

**The problem.** An heir read and decoded every row of a shard before it served any session. Beside a million resting sessions on two hosts, a live one waited 18 s, and 1.8 s on eight.

**The limit.** A live session needs its own row and the log. The others' rows should cost it nothing.

**The design** (`host/shards/rows.py`). An heir reads the log, and then the rows of the ids that the log, a controller, a request or a copy names. It looks up an id for every tenant at once, since a request's key depends on which tenants have that id. Those sessions are served. The rest of the rows follow, about 4,000 at a time, after at most 0.5 s. Any id that is wanted meanwhile is looked up by itself. No row can change in between, because a shard does not compact or delete until it has them all.

This is the only path, also for small shards, so every test and trial runs it. It costs a takeover two more round trips.

| Other design | Why not |
|---|---|
| A key for each working session, or a list of them for each shard | It is exact, but is a new stored form that backups, moves and resharding must keep. The log and the controllers already name nearly all |
| A count of rows in the head, and one read when that is small | The rare path would be the one that matters |
| Rows of resting sessions in blobs, never all in memory | It is the real cure for memory and listings, and a much larger change |

**What still waits for all the rows:** listings, the timers of resting sessions, compaction, the count of tenants' space, and a working session that has neither a record in the log nor a step with a controller, such as one that only sleeps.

**What it gained.** With two hosts on two busy cores, a live session on a killed host waited 0.27 s with no other sessions, and 0.29 s beside a million resting ones. It had been 18 s. A session of the heir's own waited 0.10 and 0.51 s. Each is one run. The heir was adding 2,000 rows in each turn of its loop, and a step takes a dozen turns. With 100 in a turn, the two waited 0.23 and 0.16 s in one run. Two runs with no other sessions gave 0.18 and 0.41 s, and 0.04 and 0.07 s.

**What I got wrong.** A resting session that a client read before the other rows were in got no alarm, so its timer rang only when it was next put out of memory.
