"""Has each host in this process check its invariants after every event."""

from stoker.host.core.machine import HostCore


def check_hosts_invariants(replace=setattr):
    handle = HostCore.handle

    def checking(core, event, now, wall):
        handle(core, event, now, wall)
        core.check_invariants()

    replace(HostCore, "handle", checking)
