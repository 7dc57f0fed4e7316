# Lost servers and emptied caches under the new policy

[cuts.md](cuts.md) studied these faults under the earlier policy. **`chaos` now keeps short steps within 3x around each fault. A cut of a fifth at the whole of `peak`'s load still does not.**

`experiments/cuts/forks.py` warms a simulation once and forks it for each variant, and `why_late.py` reads a run's records. These ran at scale 0.05, before the policy's own changes of the same day.
Each cell is short steps' p99 and the longest stall in seconds. The last four rows are each on top of the third.

| | cut, 32,000 sessions | cut, 40,000, two seeds | emptied caches, 32,000 | emptied caches, 40,000 |
|---|---|---|---|---|
| before | 2.6 / 8 | 6.7 / 20, 5.2 / 19 | 4.4 / 9 | 3.3 / 7, 3.7 / 10 |
| a step that was sent again may move, and an emptied cache is noticed sooner | 2.6 / 8 | 6.6 / 32, 5.1 / 19 | 2.7 / 5 | 3.2 / 3, 4.4 / 16 |
| and any cold step considers moving | 2.7 / 8 | 6.9 / 16, 5.4 / 23 | 2.3 / 2 | 3.1 / 10, 3.1 / 7 |
| a late cold step never goes whole | 2.5 / 11 | 7.5 / 17, 5.5 / 26 | 2.3 / 2 | 3.7 / 7, 3.5 / 6 |
| cold steps that can still be on time go first | 2.6 / 9 | 6.5 / 25, 4.8 / 22 | 2.6 / 9 | 3.0 / 7, 3.2 / 10 |
| the gate's limit is cut for the length of the fault | 3.1 / 9 | 6.3 / 23, 5.3 / 16 | 2.3 / 1 | 3.1 / 7, 3.5 / 9 |
| the last three together | 3.0 / 11 | 5.9 / 40, 5.7 / 22 | 2.6 / 2 | 3.0 / 7, 3.3 / 10 |

## The cut is bound by prefill

At 40,000 sessions the surviving lanes were 95 to 100% busy from the eighth second until the heal. A fifth of the chats are cold once, which we reckon to be 1.8% of the window's short steps. So most of them would have to be
on time on lanes that are already full. No order that we tried came near. It takes spare prefill, and at four fifths of the load the promise holds.

## What was changed

**A step that was sent twice may move.** It stayed put so that a bad move could not be repeated for ever, but any bound does that, and it is now the third sending. A step that some server has failed still stays, or
it could move back there. This showed no gain in the cut, where no peer has room.

**An emptied cache is judged in the order of sending.** The rule counted misses among the latest replies. But for seconds after the loss most replies are of requests that were sent before it, and those hits hid the misses.
Now two misses suffice, unless some context is known to have lasted through that time. Requests in flight are then booked as cold, so hosts and peers see the true backlog.

In the rig, on nine drops in `chaos --scale 0.1` (seeds 811 to 813), the median of short steps' p99 went from 2.47 to 2.08. The worst went **from 3.3 to 3.5**, and the longest stall from 23 to 11 s.
With no fault, `gpu-trace` without a host tier had slowdowns of 5.9 and 7.3 before, and 6.0 and 6.9 after. Those runs also had the overlap below. In one trace, some 15 cold steps reached the engine before the second reply. Only aborting them would help.

## Overlapping slices gained nothing that we could see

In the whole of `peak` on real processes, early in the run, lanes were 72 to 74% busy while 3,000 cold steps waited. A server did two slices of 0.125 s a second, so we blamed the wait for each slice's reply.
We let up to three jobs be sliced at once while the engine seemed idle. Lanes were then 69 to 77% busy, with no more of their time in slices. It was taken out, and is `experiments/cuts/overlapping_slices.patch`.
Why those lanes idle is not known. Both runs shared an overloaded machine, so it deserves another try on a quiet one.

## Single runs on real processes

| whole `peak`, eight hosts, faults from second 240 | load 50 to 70 | load 35 to 52, with the changes and the overlap |
|---|---|---|
| short steps, over their warm time, before any fault | 8 to 38 | 2.3 to 4.5 |
| the leader is killed: short steps, stall in s | 7.8, 4.8 | 11.0, 8.3 |
| the ledger is down: serving again after, s | 4 to 5 | 7 to 8 |
| a fifth is cut off: short steps, stall in s | 26, 57 | 28, 69 |

The first row shows that these measure a starved machine as much as the faults. In both, the leader's loss slowed commits for about a second, and every answer was right when read again.

`chaos --scale 0.1 --seed 9417`, with its 13 faults packed into 750 s, had short steps of 1.5 to 2.9 and stalls of at most 8.2 s, at a load of 20 to 76. That code had the overlap. The simulated run of full length, on seed 501
and before any of these changes, had 1.4 to 2.8.

On simulated `gpu-trace --scale 0.1`, the cut gave 3.9 and a stall of 111 s. The slowdown of new turns was back at its usual 6 to 9 within 50 s of the heal, so thrash did not outlive its cause there.
On real `real-size --scale 0.025` it gave 7.5 and 23 s. Short steps recovered 25 s after the heal, and were then late again. That scenario outgrows its caches with no fault, and we ran no control, so this does not show whether the cut had a part in it.

## When lost steps start again

On real machines, tests that were lost with a machine had started again up to 70 s late, and nobody had traced it. These are two simulated runs of `peak` at 0.05 on five hosts, with the fault 200 s in. The times are from the fault until a lost step starts elsewhere.

| Fault | Steps lost | Half | 90% | The last | The limit |
|---|---|---|---|---|---|
| Two sandboxes of 13 go silent | 236 methods | 7.5 | 7.5 | 10.9 | 7.5 |
| With them, two model servers of 20 | 57 | 2.9 | 5.2 | 6.8 | About 1, and then their prefill |
| A fifth of everything, with a host and the ledger's leader | 346 methods | 7.5 | 7.7 | 15.3 | 7.5 |
| | 7 tools | 2.1 | 2.1 | 2.1 | About 1.5 |
| | 122 model steps | 5.4 | 18.0 | 21.9 | See below |

**Nine methods in ten start at their limit.** That is 2.5 s in which a silent sandbox may only be stalling, the wait for its lease, and the scenario's restore of 1 s. The sandboxes were 62% full here. On the real machines they were full, after an outage of the ledger, so the 70 s was probably a wait for slots. These runs do not show that.

**The model steps wait for prefill.** I estimate the lost steps alone at 150 s of it, at 25,000 tokens each. The 16 lanes that are left have about half of their time to spare, which makes 19 s. Short steps were 2.6 in the first run and 4.2 in the second, so a cut of a fifth still misses 3.

**No step waited for the heal, though some seem to.** In the first run, two replies of 64 and 86 s were answered by their old server when it came back. Both had begun again elsewhere within 7 s, and the old answer simply came first. In the second, seven turns began only at the heal. Their requests reached no host before then, which fits the fifth of the users who are cut off with the machines. They make that fault's longest wait 38 s.

The report's longest wait was 67 and 70 s in these runs, since it counted such lost work. `longest_wait_s` now leaves that out.
