"""The host's state machine: events and the time go in, effects come out.

Each module calls only those after it in this list: `machine`, `sessions`, `agents`, `calls`,
`turns`, `bindings`, `reports`, `dispatch`, `proposals`, `lifecycle`, `state`. One that needs
something done further up marks the session in `HostState`, and `machine` sees to it before the
event ends.
"""
