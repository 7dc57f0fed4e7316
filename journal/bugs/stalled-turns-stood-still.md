# Stalled turns stood still while newer ones ran

**Who found it.** A tester of overload.

**How it showed.** Of 56 turns that each needed 1 s, 24 had no step in 330 s, while 2,500 newer turns were served.

**Cause.** A stalled turn went only under 1.1 times the limit, and turns that are never held kept the pool above that. A turn with any agent running never counted as stalled.

**Fix.** A turn is stalled once none of its held steps has gone for 300 s. After 20 s more, one of its agents goes whatever the load.

**Cost.** The pool can pass its limit by one agent for each admitted turn, so caches may thrash when the admitted sessions alone ask for far too much. At twice the load [it did](cutting-in-stopped-the-fleet.md).

These are single runs of the rig, on seed 811 with `run.drain_s=900`, before and after. They include the fixes to [slots](one-long-call-brought-starvation-back.md), [weights](weights-did-not-divide-slots.md), [admission](refused-beside-idle-pools.md) and [short steps](running-agents-held-at-short-steps.md), which were not measured apart.

| scenario | scale | longest stall, s | short steps | slowdown p99 | turns an hour |
|---|---|---|---|---|---|
| `launch-day` | 0.01 | 481 to 320 | 6.4 to 5.8 | 18.2 to 17.0 | 1,506 to 1,521 |
| `saturated` | 0.01 | 505 to 321 | 3.4 to 3.7 | 7.9 to 8.0 | 814 to 768 |
| `gpu-prefixes` | 0.02 | 249 to 183 | 1.3 to 1.3 | 6.4 to 6.4 | 2,482 to 2,477 |
| `noisy-tenant` | 0.005 | 301 to 319 | 238.1 to 292.1 | 4.3 to 4.5 | 238 to 242 |

**Test.** `tests/policy/test_starvation.py` and `tests/policy/test_concurrency.py`.

In `noisy-tenant`, the figure for short steps is set by the batch tenant. That of the kind `coding` went from 3.4 to 3.3.
