# Where the slowest steps of `peak` lose their time

[The log in frames](log-in-frames.md) is to become the default once a step's overhead is no worse than the baseline's (`7be8e360`) at the median, and a third less at p99. [The first look](overhead-of-frames.md) found that the hosts set the p99, but compared frames only with keys in the same code. This one traces the slowest steps, and compares with the baseline.

**The target is missed by far, so frames stay off.** These are three pairs in turn on an idle machine of 32 cores, with the changes below and frames on. The first seed's layout has three hosts, and the others have four.

    stoker bench peak --seed SEED --set run.warmup_s=60 --set run.measure_s=40 --set run.drain_s=0 \
        --set 'load.bursts=[{at_s=0,for_s=38,factor=4}]' --set cluster.frame_log=true

| Seed | Steps a second | Baseline: overhead p50, p99, ms | `66b11d3b` | Cores of the hosts: baseline, new | Of the ledger |
|---|---|---|---|---|---|
| 9311 | 5,550 | 42, 201 | 74, 243 | 4.3, 5.7 | 2.5, 1.4 |
| 9312 | 5,700 | 25, 62 | 61, 187 | 4.4, 7.8 | 2.5, 1.8 |
| 9313 | 5,950 | 29, 86 | 61, 218 | 4.9, 7.4 | 2.7, 1.9 |

That commit let a busy standby take copies until its timers were 20 ms late, which [has been taken back](standbys.md). It is probably why the hosts took more CPU than in the traced run below, so these pairs do not show what the changes gain.

## How it was traced

`experiments/step_stages.patch` stamps each step at eleven places, samples what each node's loop is doing every 3 ms, and changes variants every 4 s within one run. A burst brings the whole `peak` to its load in 45 s, so the windows are short and early. That flatters keys, whose file in etcd is still small.

These are one run each on an idle machine of 32 cores, at 6,500 steps a second, which is an eighth over `peak`'s steady load. The newer code was `52fc88fb` with the stamps.

| | Overhead p50, p99, ms | Cores of the hosts and their workers |
|---|---|---|
| The baseline | 36, 126 | 5.3 |
| The newer code, all variants together | 63, 221 | 6.8 |

**So `peak` had become slower than the baseline, with either log.** Each host's one thread was 95% busy with keys and 98% with frames. Here are the stages of the steps that began and ended within one variant, in ms:

| Stage | The limit | Keys: mean | Slowest 1% | Frames: mean | Slowest 1% |
|---|---|---|---|---|---|
| A child agent starts, spread over all steps | 0 | 0.4 | 2 | 0.5 | 4 |
| The agent's call reaches its host | 0.3 | 6.6 | 18 | 5.8 | 15 |
| It is placed | 0 | 4.1 | 11 | 3.6 | 6 |
| It reaches its node | 0.3 | 7.8 | 17 | 6.6 | 10 |
| To its server or tool, and back | 0.6 | 6.7 | 13 | 6.4 | 8 |
| The result reaches its host | 0.3 | 5.9 | 13 | 5.8 | 19 |
| It waits for a round | 5, for the tick | 17.3 | **58** | 7.7 | **48** |
| The frame | 0.6 | | | 9.5 | 23 |
| etcd's write | 0.6 | 18.3 | 28 | 15.2 | **48** |
| It reaches its agent | 0.3 | 5.7 | 9 | 4.3 | 10 |

A hop that needs 0.3 ms takes 6, which is one turn of the host's loop. A step waits for about ten such turns. The disks hardly show.

## What was found, and what was changed

The counts are of four hosts in 72 s. The shares are of a host's CPU, from a smaller run.

| Cause | Seen | Change |
|---|---|---|
| A timeout's inner function named itself, so **each frame left a cycle**. That kept the collector of young objects running five times a second | 257 pauses of 8 to 13 ms | The timeout is a class. The look that decides whether to collect covers 40 ms of objects in place of 200 |
| The budget weighed every session each second | 20 to 34 ms each time, and 2.3% | It is done in slices, and seldom while memory is ample |
| An owner listed the sessions that lack a copy twice a second, although no standby had room | 211 pauses of up to 13 ms, and 1.8% | It lists them only if one has |
| Several shards began to compact in one turn | 129 pauses of up to 31 ms | Passes begin 5 ms apart |
| A placed step waited a whole turn for its socket's write | 6 ms of each step | It is written at once |

I did not measure these apart. The runs that were meant to were spoilt by other tenants of the machine, which took 500 to 750 CPU seconds of each.

## What did not help

| Tried | Result |
|---|---|
| `SCHED_BATCH` for agents' workers, so that waking one does not preempt its host | 61 and 156 ms against 64 and 173 on the idle machine, and 25 and 100 against 28 and 102 on four busy cores. Slots of one variant differ by more |
| A tick of 5 ms | Nothing on a full host, whose turn is longer than that. On four busy cores and a host at 0.6, it gave 26 and 79 ms against 28 and 102 |
| That tick, with tools that do not hold their results for it | 25 and 64 ms in that run, where keys had 19 and 59 on the usual tick. It is the best of the frames' variants, but is one run on a busy machine, and doubles the tips that [a starved member](log-in-frames.md#a-starved-member) must apply |
| Sending a tip before the last has been answered | Not built. It would save about half of etcd's row above, but rows and joins ride with tips, and could then land out of order |

**My wrong guesses.** A profile on four busy cores put 12% of a host in its writes to tenants' workers, and I took those for the cost of [keeping tenants apart](agents-apart.md). With cores to spare they are 1.4%, and the rest was preemption. I also turned the budget's meter off to see its cost, which hid the hosts' load from their standbys. They then copied every session, and the median went to 227 ms. So standbys' copies would cost a full host dearly, and only their limits on load prevent it.

## What stands in the way

- **A host's thread takes about 0.6 ms for a step here, and `peak` gives each of four hosts 1,450 a second.** The profile is flat. Applying commits has 16%, reading workers 13%, building commits 10%, reading results 10%, placing steps 9%, compaction 8% and clients 5%. A frame's own code has about 6%, and the many workers about 5%.
- **Below that load, children's first steps set the p99.** They are 3% of the steps and 30% of the slowest 1%. Each waits about 17 ms more, while its parent checks the arguments of all its children and they start one after another. No log changes that.
- **A frame and its tip are two trips,** so on cores that are short they lose to keys: 28 and 102 ms against 19 and 59, in one run on four cores.

So the target needs a cheaper step or more hosts, and no change to the log can meet it.

## With standbys held to spare CPU

These are three more pairs in turn, by the command above but with the log in keys. `3c06fdbc` makes no standing copies above 60% load. All six runs were valid, with no violations. Other tenants took CPU from both runs of the third pair, and more from the baseline's, so that pair shows no gain.

| Seed | Baseline: overhead p50, p99, ms | `3c06fdbc` | Short steps: baseline, new | Cores of the hosts | Their memory, GB |
|---|---|---|---|---|---|
| 9311 | 41, 166 | 52, 162 | 2.02, 2.15 | 4.3, 5.2 | 4.9, 6.8 |
| 9312 | 26, 63 | 29, 128 | 1.80, 1.81 | 4.5, 6.2 | 5.0, 7.7 |
| 9313 | 97, 299 | 92, 218 | 2.98, 2.61 | 5.2, 6.3 | 5.6, 7.7 |

Most of the doubled median is gone, but **`peak` is still worse than the baseline.** Its hosts take 20 to 40% more CPU and 39 to 53% more memory, and on one quiet seed its p99 is twice as long. Each run also took 23 to 28 s longer from start to end, which I did not trace. [A later entry](cost-of-peak.md) has the causes.
