# A door that counts idle sessions

All figures are simulated. "Late" is a short step over 3x its service time. A run holds if at most 1% are.

## The question

Promise 5 says that admitted sessions' short steps stay within 3x at p99. When 80 idle, admitted sessions wake at once on 9 slots, no scheduler can do that
([crowds.md](crowds.md#what-cannot-be-done)). A door could, by admitting no more sessions, idle or not, than can work at once. Would that make the promise true as
it is worded, and at what price?

`experiments/strict_door/strict.py` is `aware` with such a door. It is told the limit, so it is judged at its best.

    export PYTHONPATH=experiments/strict_door
    OPEN_MAX=9 python benchmarks/crowds.py --first 1000 "waking=1 tidy=1 policy=strict:policy"
    OPEN_MAX=180 python experiments/policy_model/run.py "peak scale=0.02 policy=strict:policy run.warmup_s=15000"

The last command needs commit `0731c29`, since that model has [been retired](fast-simulator.md).

## What it gives

80 users on 9 slots, 20 seeds. With `tidy=1` every user ends its session.

| | Held | Late | Worst p99 | Turns in 60 s |
|---|---|---|---|---|
| `waking=1`, `aware` | 0 | 13.2% | 150 | 319 |
| strict, 9 sessions | 19 | 0.24% | 3.0 | 186 |
| strict, 12 sessions | 3 | 2.4% | 8.4 | 204 |
| `think_s=4`, `aware` | 20 | 0.17% | 2.8 | 171 |
| strict, 9 sessions | 20 | 0.07% | 1.9 | 114 |

It works, if the limit is right: a third too many, and it fails. The other 71 users still wait, but at the door, where the figure does not look.

## What it costs

`peak` has 40,000 sessions, of which about 9,000 can work at once. This is the quick model at scale 0.02, one seed. Its first sessions begin already open, so the
long warm-up lets them leave.

| | Turns an hour | Slowdown p50; p99 | Short p99 | Prefill lanes busy |
|---|---|---|---|---|
| `aware` | 76,300 | 1.01; 1.03 | 2.1 | 58% |
| strict, 9,000 sessions | 24,200 | 10.1; 70 | 1.4 | 13% |

The same fleet serves a third of the turns, and over three quarters of the users are kept outside, to guard against a waking that does not happen in `peak`. When it does,
in `wake-crowd`, `aware` keeps the 3x anyway (2.4), because those turns are long.

A session that is never closed keeps its place for ever. The audit's users leave a third of theirs open, and the gateway's clients close none. With such users the
door shut for good in 4 runs of 4: the line had not drained 300 s later. A real strict door would have to expire idle sessions, or send them back through the door
when they wake. Either breaks "an admitted session is never refused".

## It still does not make the promise true

One admitted agent can make any number of calls at once. Of `w` equal short calls on `c` slots, at most `3c` end within 3x, so at least `w - 3c` are late. With one user alone
on 9 slots, behind the strict door (`users=1 width=W tidy=1`):

| Calls of 1 s at once | Least late share of those | Late | p99 | Held, of 20 |
|---|---|---|---|---|
| 20 | 0 | 9.8% | just over 3 | 0 |
| 100 | 73% | 82% | 11 | 0 |

No door sees that coming. Only refusing an admitted agent's calls would prevent it. Other sessions are shielded from such a fan-out by the order of the queues.

## The choice

The strict door stays an experiment. It costs two thirds of `peak`'s throughput, needs sessions to expire, and leaves the promise false for wide fan-outs. The wording that
a scheduler can keep has a condition: *short steps stay within 3x at p99 while the short steps that admitted sessions ask for at once fit the fleet.*
Whether to reword the promise is the owner's decision.
