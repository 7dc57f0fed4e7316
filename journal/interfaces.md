# Timing the client, the API and the commands

`python benchmarks/interfaces.py`: three hosts and three ledger replicas on an 8-core AMD EPYC VM, one client
process, medians of one run. The listings cover about 45,000 sessions.

| Action | Time | Rate, 200 at once |
|---|---|---|
| Open a session | 4.5 ms | 3,300 a second over 40,000, at 0.3 ms of the client's CPU each |
| Send, and read the event | 6.9 ms | 2,100 a second among 5,000 streams |
| Wake a session after a restart of the cluster | 3.6 ms | 2,400 a second |
| Send and read 1 MB, 8 MB of text | 30 ms, 150 ms | |
| The same of small objects | 130 ms, 950 ms | |
| A timeline of 1,000, 10,000 futures | 14 ms, 130 ms | |
| List the first 100; the slowest 12 at work; all | 10 ms; 2 ms; 650 ms | |
| Stats; a scrape of `/metrics` | 36 ms; 15 ms | |
| `stoker --help`; `stoker list`; `stoker list --limit 0` | 130 ms; 300 ms; 1.6 s | |
| Restart the cluster | 4.7 s | |

## The worst gaps

The first run was on a busy machine, so these compare the hosts' CPU time, and only roughly.

| Gap | Cause | Change | Before | After |
|---|---|---|---|---|
| Listing all | Each page of 1,000 worked out every session's state | Pages of 5,000; hosts sort ids and filter lazily | 5.6 s | 0.8 s |
| The page's slowest sessions | The same scan, every 2 s | Hosts index the sessions at work | 87 ms | 2 ms |
| 8 MB of small objects | The host decodes it three times, with the collector passing over the new objects | The collector is held during a large decode | 1.6 s | 0.55 s |

**Still open:** such a value pauses its host for about 0.4 s at 8 MB, well past the aim of 100 ms, because an
agent needs it as Python objects. Text of that size decodes in about 10 ms. Stats and scrapes still count
sessions by walking them. Most of a command's start-up is importing aiohttp.

## Checking the depth of JSON

The API passes values on as bytes, but must refuse one that nests past 64 levels. Milliseconds for 8 MB
(`python experiments/nesting/compare.py`, on a busy machine):

| Way | Text | Code | Small objects | All 63 deep |
|---|---|---|---|---|
| Parse, and walk the result | 16 | 22 | 1,030 | 6,578 |
| Drop strings, and keep a running sum | 64 | 129 | 585 | 227 |
| One regular expression, unrolled 64 deep | 43 | 68 | 94 | 245 |
| **Strip to brackets, and peel off `[]` 64 times** | 6 | 37 | 38 | 1,121 |

The expression has the best worst case, but is one call that holds the interpreter throughout. Peeling is
quickest on real values, and is many short calls, so on a thread it lets the loop run between them. That
proved too little, and large values now go to [a worker process](noisy-clients.md#parsing). A property test holds it to a parser's answer.
