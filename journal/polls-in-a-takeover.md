# Polls in a takeover

## The problem

With the whole of `peak` settled on seven hosts, a killed host made an agent wait 6.9 s, against a target of 4. In every run, the longest wait began within 0.1 s of the fault. That result was the oldest, so it should have been served first.

A trace of an heir's queue showed why. **Every working session counted as one that a request waits for.** Those go first, smallest first, and are replayed whole. So [the order by age](takeovers-in-bulk.md) and [the putting off of agents whose steps still run](takeovers-at-peak.md) did next to nothing when a host was lost.

The requests were the users' polls. A host knew not to hurry for a long poll. But the fault cuts that poll, and the client repeats it with no wait, to learn at once that the outage is over. The tests of the order had no client waiting, so they passed.

## Options

| option | verdict |
|---|---|
| A repeated poll keeps its wait | Not built. The client's outage would last until the poll returned, and so would its line of retries |
| A repeated poll says that it is one | Not built. It changes the API, and helps no other client |
| A poll takes its place by its age | Not built. All polls arrive together, so sessions with nothing to do would go before every later result |
| **A poll goes after every result** | Chosen. It changes only the order of the queue |

A poll is a read of a session's status or events. Messages, cancellations and other requests still go first.

## Results

These are three pairs in turn, on an otherwise idle VM of 32 cores, with seven hosts. The burst shortens the warm-up. It gives 6,970 steps a second, a fifth over `peak`'s own rate, and shorter journals.

```sh
python benchmarks/fault_table.py OUT --faults kill isolate --warmup-s 130 --gap-s 30 --seed 9102 \
    --set 'load.bursts=[{at_s=0,for_s=45,factor=4}]' --keep
python benchmarks/fault_waits.py OUT
```

| | `a7ee51a1` | with this change alone |
|---|---|---|
| An agent's longest wait in either fault, s | 7.03, 5.02, 4.87 | 3.52, 3.50, 3.90 |
| Killed: an agent's wait at p99, s | 0.98, 0.76, 0.68 | 0.52, 0.46, 0.67 |
| Killed: short steps | 2.77, 2.83, 2.74 | 2.76, 2.53, 2.54 |
| Killed: longest stall, s | 2.7, 3.4, 4.1 | 2.3, 2.3, 2.1 |
| Cut off: waits of over 2 s | 1,271, 1,009, 828 | 395, 728, 820 |
| Cut off: waits of over 4 s | 356, 138, 41 | 0, 0, 0 |
| Cut off: short steps | 3.48, 3.14, 3.18 | 3.10, 3.00, 3.25 |
| Cut off: longest stall, s | 6.2, 6.8, 4.3 | **9.2**, 4.1, 6.7 |
| The longest wait, with waits for capacity, s | 14.6, 14.1, 16.3 | **19.8, 18.1, 18.6** |
| Replays that were put off | 757, 743, 626 | 7,582, 8,066, 7,460 |
| The slowest heir's whole replay, s | 5.7, 3.7, 3.3 | 4.8, 4.6, 5.0 |
| The VM's cores waited for other tenants, s | 195, 3, 2 | 8, 4, 3 |

All six were valid, with no wrong answer and no violation. The first old run was short of CPU, so the fair gain is from about 4.9 s to 3.5. My gap of 30 s made the two windows touch, so the kill's longest wait cannot be told apart.

**It has costs.** The whole replay takes about a second longer, since sessions are visited more than once. Reading the status of a session that has no result can take that long, which I did not time. The longest wait with queueing was 2 to 5 s longer in each pair. It is one step of half a million on an overloaded fleet, and I did not find out why.

One pair at a tenth of the size, on three hosts and three cores, gave 6.3 and 2.8 s. The first of those also wrote the trace.

## What is left

The trace showed two more delays on that saturated heir. A fetch of a session's blobs took up to 2.3 s. And some sessions took 3 s from the start of their replay to its end, where others took 0.3. My guess is that those are the largest tenant's, since tenants take turns.
