# Rewriting a session at rest

**The problem.** An earlier study found that a session of 2 MB comes to rest in about 21 blobs. Each is a file on every member, a name in the member's index, and a name in a row that etcd and the host keep in memory. The row was 1.46 KB, against 0.31 with one blob, and a member's start, its catch-up and its daily check all grow with the count of files.

**Chosen.** The owner reads such a session, writes it as one chunk, and replaces its row if nothing has changed meanwhile. The session is not loaded into the host's core, so no agent runs, and the row keeps its date, so expiry is not put off. A host rewrites one session at a time, at 10 MB a second, and a shard gives way to its compaction and deletions.

**When.** The plan was after an hour at rest. But a user who returns every few hours would then have the whole conversation written again after each turn, which undoes [the cheap restart](restart-at-each-turn.md). So the wait is a day divided by the number of blobs that a rewrite would save, and at least an hour. A session of 21 blobs waits 72 minutes, and one of two waits a day.

| Other design | Why not |
|---|---|
| Rewrite as it leaves memory | That is a minute after each turn, and most sessions return |
| Load it and let the usual compaction do it | That dates the row anew, and holds each session in memory for a minute or two |

**Not measured.** Only simulated tests have run, in which a session goes from over eight blobs to one. The sealed events of a conversation that restarts, and a workspace's layers, stay in blobs of their own. A member's return beside a million such sessions has yet to be timed.
