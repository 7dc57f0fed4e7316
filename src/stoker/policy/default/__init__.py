"""The default policy, `aware`. It learns costs, durations and speeds by watching.

On each host, `dispatcher` follows the turns, and asks `admission`, `concurrency`, `pauses`
and `placement`. `prices` says what a model step is worth, and `store` whether chats move freely.
The global controller's `planner` turns the hosts' and instances' reports into `tables` and
`limits`. Each local controller runs `models` or `sandboxes`.

Every time in this package is in the workload's seconds: see `stoker.policy.scaled`.
"""

SHORT_S = 2.0
"""A step of at most this long is short, as in the promise."""
