"""How large a pool would have to be for its work not to wait. See journal/slots-wanted.md."""

from collections.abc import Sequence
from statistics import fmean

from stoker.protocol.requests import CellStats, HostStats, InstanceStats


def slots_wanted(
    pool: str,
    instances: Sequence[InstanceStats],
    hosts: Sequence[HostStats],
    cells: Sequence[CellStats],
) -> float:
    """What the running agents take of the pool, scaled up to all the agents that want to run.

    A policy holds the excess back on the hosts, so the instances' queues alone show little of it.
    """
    demands = [host.summary.pools[pool] for host in hosts if pool in host.summary.pools]
    live = [each for each in instances if each.state != "lost"]
    at_instances = sum(each.load.running + each.load.queued for each in live if each.load)
    # While a pool has no instance, its steps are on the hosts alone.
    taken = float(max(at_instances, sum(demand.steps for demand in demands)))
    # A model server's cache or prefill can run out long before its slots do.
    plans = (cell.directive.pools.get(pool) for cell in cells if cell.directive)
    if pressures := [plan.pressure for plan in plans if plan and plan.cached]:
        slots = sum(each.slots for each in live if each.state == "up")
        taken = max(taken, fmean(pressures) * slots)
    running = sum(demand.running for demand in demands)
    held = sum(demand.wanting + demand.refused for demand in demands) - running
    # Until some agent has shown its needs, each is taken to need a slot.
    return taken + held * (taken / running if running >= 1 else 1.0)
