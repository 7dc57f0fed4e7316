"""Where tools run: killable workers, and the lease under which they serve stateful sessions.

`state` decides which jobs may run, and `node` is its shell. A runner executes them: `pool` in
`worker` processes, over a `pipe` each, or `inline` for the simulator. `killing` enforces the lease.
"""
