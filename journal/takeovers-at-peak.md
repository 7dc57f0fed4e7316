# Losing a host under the whole of `peak`

## The problem

Takeovers had been measured only at a tenth of the size, on hosts that were mostly idle. The first run on the whole of `peak` had four hosts, on a shared 32-core VM whose load was 35 to 50.
One host was killed, and **some of its agents were still waiting 328 s later,** through five more faults. No answer was wrong.

A profile of the heirs showed why. The replay got 1.6% of their event loops, and counting tenants' space got 17%.

## The bound

With `n` hosts an heir inherits `1 / (n (n - 1))` of the working sessions: 450 to 700 with four hosts, and 100 to 150 with eight. Such a session has six agents, 130 entries and 270 KB.
Through a real worker, at a load of 28, an entry cost the host's loop 62 µs and the worker 124 µs. Workers can be added, but there is one loop. So 700 sessions need about 5.5 s of a loop
that is already over half busy and has just gained a third more steps, after 1.3 s to notice the loss. On that machine no order meets 4 s with four hosts. Eight need 1.2 s of the loop.

## What changed

1. **A takeover's share of the loop is measured in time.** It had one slice for each turn of the loop, with two sessions under way. A host near saturation stays afloat by making its turns long, so the replay all but stopped.
   It now gets as much of each turn as all else took, up to 15 ms, with 16 MB of sessions under way. The queue of agents' reports follows the same rule.
2. **Shards that are read together begin together.** Each one that began had made the host count all its shards' space again, up to five times.
3. **Replays spread over up to four workers.** New runs stay in the first, so the others empty and end.
4. **Agents whose steps still run are replayed later.** By `peak`'s step times, two seconds after a fault six sessions in ten have a result, but only two agents in ten. This had been thought hard, because a parent's journal can cancel a child.
   But a child is put off only after its parent has replayed, so that never arises. The session goes back into the same queue, and its next result brings it forward by age. Sessions with borrowed objects or open questions are replayed whole.
5. **Balance no longer rests for a second between rounds.** It moved 16 sessions every 1.2 s, so a returned host was still nearly empty at the next fault.
6. **A turn that was held at the lost host's gate stays in line.** It had counted as recovered, and so went ahead of all others.
7. Compactions and the periodic count of space are spread over many turns, and a worker's socket holds 1 MiB in place of 200 KB.

## Results

`benchmarks/fault_table.py`, with a burst that fills the cluster in two minutes, so journals are about three quarters of their usual length. Single runs on a 32-core VM of its own, before and after all but the sixth change:

| a host is killed | short steps, p99 | an agent's wait: p99, s | longest, s | CPU seconds that the VM waited |
|---|---|---|---|---|
| 8 hosts, before | 1.92 | 0.21 | 4.6 | 51 |
| 8 hosts, after | 2.08 | 0.34 | 3.9 | 83 |
| 4 hosts, before | 4.8 | 7.4 | 16.1 | 159 |
| 4 hosts, after | 6.1 | 1.9 | 8.8 | 37 |
| `real-size --scale 0.25`, 4 hosts, before | 7.0 | 0.95 | not known | 1 |
| the same, after | 8.0 | 1.25 | 6.4 after a step's end | 1 |

The later runs of `peak` had a drain 45 s before the kill, with short steps of 2.8 and 4.3. The four hosts had not evened out again by then.

**The longest wait falls, and the survivors pay.** Their short steps are a little later in every pair. With chats of 2 MB nothing was gained that I can show: those sessions were still one agent each, and their cost is copying and unpacking bytes.
A hundred of them took an heir 5.8 s. The report's own longest wait there (31 and 21 s) is time at the lost host's gate, which the heir cannot know of and so does not report as queueing.

The first three changes were measured together, on the shared VM at a load of 32: the longest wait with four hosts fell to 18 s, and with eight it was 4.2 s. The others were not measured by themselves.
The quiet VM shows that the 328 s needed hosts that were saturated before the fault.

## What did not work, and wrong guesses

- A session first left the window after half a second by the clock. On a saturated host all of them did, so 450 replayed at once and the order was lost. That wait is now counted in turns of the loop.
- I expected one report for a whole journal, in place of one for each entry, to halve the host's part. The profile promised 30%, since most of it is moving bytes. It was not built.
- A sampling profile laid a quarter of a replay to `asyncio._get_running_loop`, which calls `getpid`. That takes 0.23 µs: the profiler stops a process at its system calls. The true profile is flat.
  In one process an entry takes 84 µs, against 46 in 0.3.0, side by side at a load of 50.
- Compressing small chunks without a stream saved 7 µs each. It was taken out again.

Not tried: taking a host for dead as soon as its port refuses connections, which would save 0.6 s for a kill alone, and a giver that names its heir.

## A measure that we took back

For a while `agent_wait_s` counted a step that outlasts a fault's window only with its wait to start, so that a later fault would not be laid to an earlier one. A second reader showed that this also hides the fault's own harm: a long step that it delayed by 46 s counted as 0.01 s. The whole wait counts again, so faults must be spaced well apart. The benchmark also gives a scenario with faults twice the hosts, so compare only runs that state `cluster.hosts`.
