# Commits in order only within a session, and long histories in slices

## The problem

A shard's log was one queue, and a request waited for all of it. A 16 MiB result took up to 40 commits in which nothing else of that shard moved, and each
shard could add 400 KB or 256 records to a transaction that every session of the host waited for. Folding or loading a session of 256 MiB held the loop for over half a second.

## What changed

- A session with little waiting goes in the next commit. The rest take turns with 200 KB of room in each transaction, in which a record counts for at least 1.2 KB.
  When everything fits, which is the usual case, the queue is taken whole as before.
- Other sessions' batches go between the pieces of a large record. Release 0.3.0 would drop such a record without a word, so heads, pieces and rows have format 2.
- A request waits only for its own session's records.
- A history is encoded and compressed 250 KB at a time, into the same MessagePack as before. A new chunk format would have been simpler to slice, but old chunks need slicing too.

**A wrong step:** I first raised the format of every value. The global controller guards its term with bytes that it encodes again, so after an upgrade none would ever have been
elected, and an older supervisor would have stopped at a newer one's keys. No test noticed. Now only the types that changed carry the new number.

## What it gave

Twelve sessions of one tenant took turns of three 20 ms steps, beside another tenant's load, on real processes: three members and two hosts on four cores of a shared,
busy machine. These are turns in ms, p50 / p99, from single runs of 12 to 17 s. The later column also has the rewritten core, which slices agents' work, so it does not show this change alone.

| beside | 0.3.0 | now |
|---|---|---|
| nothing | 85 / 174 | 91 / 232 |
| 4 sessions that keep 500 KB events | 161 / 278 | 134 / 225 |
| 2 sessions with 15 MB results | 383 / 8,900, and 6 takeovers | 116 / 217 |
| 8 sessions that emit 5,000 tiny events at a time | 353 / 6,827 | 167 / 522 |
| 4 sessions that emit 1,000 events of 50 KB at a time | 92 / 969 | 109 / 251 |

Three more runs of the tiny events had p99s of 216, 335 and 203. They committed a little over half as many events a second as 0.3.0 did. With 600 KB of room instead of 200, their median turn was 169 and 192
against 150 and 150, and the runs with 500 KB events differed more among themselves than between the settings. I kept the smaller room.

In isolation the log costs 4.5 µs more for each commit and 0.3 µs more for each record.

`python benchmarks/long_session.py` gives the longest slice, in ms of CPU, beside the time that one call takes:

| session | pack | in one call | unpack | in one call |
|---|---|---|---|---|
| a million steps | 16 | 382 | 158 | 583 |
| a million events | 17 | 219 | 67 | 209 |
| 500 events of 500 KB | 1 | 433 | 26 | 373 |
| 15 results of 16 MiB | 24 | 655 | 33 | 406 |

Unpacking a million records still has three steps of about 0.1 s, in which the decoder finds where they begin, and takes two to three times as long in all. Ending a session with a million
steps in one journal takes up to 0.3 s in one go, which includes freeing them.
