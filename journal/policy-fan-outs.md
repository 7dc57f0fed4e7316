# A fan-out of short calls took the kept slots

In the audit's probe `neighbours`, six quiet sessions with steps of 0.5 s all waited about 1 s when another began 9,000 calls of 1 s.

A rule that fixes this was built, and **not kept**. It narrows a promise that release 0.4.0 made, worsens a crowd on 4 slots, and misses several fan-outs at once. It is `experiments/fan_outs.patch`. [A later form of it](bugs/a-fan-out-took-the-kept-slots.md) was kept.

## The cause

Slots are kept for short calls, and any short call could take them. The fan-out's calls are short too. So they took every slot at the same moment, and none came free until they all ended.
The simulator shows it, with 64 slots a sandbox and 2,000 calls. A cell is the quiet sessions' worst step over its service time, as a range over one or three sandboxes, one or two tenants, and a tool that had or had not run before.

| The fan-out's calls | As it is | With the rule |
|---|---|---|
| 1 s | 2.2 to 2.95 | 1.02 |
| 1.9 s | 3.6 to 4.1 | 1.02 |
| 5 s, which is long | 1.02 | 1.02 |

## The rule

One session may hold every slot except those that other sessions' short calls have lately needed. That need is the recent peak of the short calls of sessions that hold at most a quarter of the slots, and it counts up to a quarter. A session that is alone still gets every slot.
A sandbox does not offer such a session's waiting calls to its peers, whose free slots are likely to be kept for the same reason.

Two other rules were considered, and not built. Counting calls beyond some number as long would still let the first ones take every slot. Holding a session to three quarters of the slots would cost it a quarter of its speed beside a single quiet user.

The rule does not cover several fan-outs at once, since none of them alone holds nearly all the slots.

## What it costs

The fan-out loses the slots that the others need, even while those are idle. **That narrows promise 5 for its own calls,** which can then be late beyond 2.25 times the slots, where it was 3. A separate check simulated calls of 1 s just after other users had stopped. The worst of 20 calls on 8 slots went from 3.0x to 4.0x, and of 60 on four sandboxes of 8 from 2.0x to 3.0x.

The rule acts only on a session that holds three quarters of an instance's slots.
Of the published scenarios with generated work, only `noisy-tenant` and draws 60913, 60920, 60921 and 60933 have turns that wide. In the rig, their slowdown, short steps and throughput are the same to the last digit, on all the published seeds. So are those of `gpu-prefixes` with no tier, on seed 60901.
On that seed the rig gives `gpu-trace` 4.83, and 6.16 with no tier, where the published runs under `--sim` have 4.88 and 6.23.
The crowd on 9 slots is unchanged. The crowd on 4 holds on two seeds of three as before, and on 18 of the 20 from 1000 either way, but **the worst of those 20 went from 4.4x to 7.4x**.

## On real processes

`neighbours` ran once with the rule, on four cores of a busy machine. Beside the fan-out, none of 144 turns was late, and the worst took 2.7x. Five other cases held too.
**One case missed:** with every sandbox down, 5 of 145 turns that use only a model were late, at up to 5.0x. No session holds more than one slot there, so this rule does not act. The miss was not traced, and the run was not repeated.
