# What frames add to a step

[The log in frames](log-in-frames.md) was to become the default once a step's overhead was no worse than with keys at the median, and a third less at p99. **It is level at the median and worse at p99, so it stays off.** No log could meet that target under `peak`, since the time goes to the hosts. [A later entry](slowest-steps.md) traces that time.

## The limit

A commit in a frame takes two syncs and two round trips in a row, and one as keys takes one of each. An append and its sync take 0.6 ms here, so the floor is about 1.2 ms against 0.6. The wait for the tick adds 5 ms to both.

The two cannot simply overlap. If a tip landed first and its host died, an heir could not tell a frame that was never written from one that is lost.

## What was changed

| Change | Why |
|---|---|
| Up to four rounds are under way, and one tip covers all the frames that are confirmed | A slow moment of etcd cost the rounds behind it a frame and a tip, where keys cost one write. Under `peak` it seldom acts: 62,958 frames took 62,745 tips |
| A frame is sent as its round is built, and a member's answer is counted as it is read | Each saves a turn of a busy loop |
| A frame server decodes the ledger's sources 64 at a time, and forgets a file one log at a time | By my estimate it stopped for 30 ms in every 3 s, on all members together |

I did not measure these apart.

## Whole runs

These are one run each of the whole `peak`, on an idle machine of 32 cores, before the last of those changes. The load was still rising, at 4,060 steps a second.

    stoker bench peak --seed 4402 --set run.warmup_s=130 --set run.measure_s=30 --set run.drain_s=0 --set 'load.bursts=[]' --set cluster.frame_log=true

| | Overhead p50, p99, ms | Short steps | Cores of the hosts, and of the ledger | Memory, GB |
|---|---|---|---|---|
| Keys | 20.9, 55 | 1.79 | 4.7, 2.2 | 12.3 |
| Frames | 22.0, 67 | 1.77 | 5.1, 1.9 | 10.3 |

A third run, with a tick of 5 ms, was spoilt by other tenants.

## Six ways in one run

Machines drift by more than these differences. So `experiments/untipped_log/modes.patch`, on commit `3c234bed`, changes the way that hosts commit every 4 s, in a shuffled order. This is the same command with a warm-up of 150 s and a window of 120, at 5,030 steps a second. Each way had five slots, and a step counts if it began and ended in one.

| | Overhead p50, p90, p99, ms | Of it, after the service: p50, p99 | The writes: p50, p99 | A host's own process, cores |
|---|---|---|---|---|
| Keys | 25.5, 44, 71 | 18.4, 59 | 5.0, 17 | 0.75 |
| Frames | 25.6, 49, 90 | 18.7, 71 | 1.7 and 3.1; 9.8 and 15 | 0.83 |
| Frames, a tick of 5 ms | 26.0, 49, 90 | 18.9, 71 | 1.7 and 3.5; 9.2 and 14 | 0.91 |
| Frames, a tick of 3.3 ms | 26.1, 51, 93 | 18.6, 69 | 1.7 and 3.5; 8.6 and 14 | 0.93 |
| No tips, which is not safe | 23.1, 42, 71 | 15.9, 56 | 1.8, 9.7 | 0.82 |
| No tips, a tick of 5 ms | 20.5, 43, 81 | 13.1, 64 | 1.6, 9.4 | 0.87 |

The keys of this run had a small file in etcd, which flatters them. Rounds with rows or bindings still had tips in the last two rows. A sampler ran in one host and in two other nodes, and cost every way alike.

## What stands in the way

- **The writes are a quarter of the time after a service.** A frame and its tip together take as long as a commit of keys. Five more milliseconds are the tick, and the rest is waiting for a host's loop, which is 75 to 83% busy.
- **So the best possible log only equals keys at p99.** That is the row with no tips.
- **A shorter tick gains nothing,** since what it saves in waiting it adds to that loop. I had expected a tick that adapts to the load to be the answer.
- **It is queueing, and not pauses.** The sampler found a host under one callback for over 8 ms in about 1% of its time, most often in compaction, and seldom for over 20 ms. The collector was not among the top 18. A node of instances spends 2% of its time in surveys of 10 to 20 ms.
- **Frames cost a host 0.08 cores more,** or 0.8 ms a round, and on so busy a loop that is what raises p99. A round has three more sends and three more wake-ups.

Two things are worth trying. A host could send each frame to one member, which would pass it on and move the tip, so that a round costs the host one send and one answer, as with keys. That would also combine the tips. And a third off p99 needs hosts with less to do: more of them, or a cheaper step.

None of this shows in a turn. Through a member's faults on real machines, p99 slowdown was 1.025 with frames and 1.064 with keys.
