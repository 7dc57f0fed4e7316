"""The default policy of release 0.4.0. See journal/policy-two-levels.md.

    PYTHONPATH=. stoker bench peak --rig --scale 0.02 --policy experiments.old_policy.policy:POLICY

On a host, `dispatcher` follows each turn's `progress` and `waits`, and consults `admission` (the
`door`, its `window` and the `gate`) and `routing`. The window counts sessions' `pauses`, a small
fleet's `places` and each pool's `room`, and gives some turns `passes`. In a local controller,
`sandboxes` or `models` holds the queue, shares the `slots` among tenants and keeps a `reserve` by
sessions' `records` and calls' `words`. `models` also keeps a `mirror` of the cache, a `keeper` of
it, and a picture of the prefill `lane`. The `governor` is the global part.

Inside this package times are in the workload's seconds: real ones times `Setting.speed`.
"""

SHORT_S = 2.0
"""A step of at most this long is short."""
MOVES_MAX = 2
"""A job that has moved so often stays where it is."""
TRICKLE_S = 10.0
"""One held turn goes in this time at least, since the working ones may never end."""
