"""The rig: a real policy, real controllers and the stand-ins, with no hosts, ledger or text."""
