# Stalled turns that cut in could stop the fleet

**Who found it.** The developer who measured [the bound on holds](stalled-turns-stood-still.md) at twice the load. It was never released.

**How it showed.** In the rig, draw 502 fell from 2,966 turns an hour to 902. On `gpu-prefixes` with twice the sessions open at the start, the pool ran at four times its limit, and a turn stalled for 26 minutes in a controller's queue.

**Cause.** There were two. A turn that cut in went back in line only if the budget of late steps allowed it, and that budget was spent, so it started all its agents. And each turn that cut in had lost its context. On draw 60911, computing those every 320 s needs more than all the servers' time.

**Fix.** Beyond the margin, a turn that cut in waits again at its long steps and starts no further agent, whatever the budget. Cutting in may use a fifth of the servers' time. A line that falls behind all the same lets turns go whole, longest stalled first, and new turns wait behind them.

**Cost.** Where admitted sessions alone ask for several times what the fleet has, a stall can again pass six minutes, and more short steps are late than under 0.5.0. [The design's journal](../policy-strain.md) has the figures, and shows why no order keeps both.

**Test.** `tests/policy/test_overload.py`.
