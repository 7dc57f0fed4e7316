"""Made-up figures of a healthy cluster, for tests to spoil."""

from stoker.ledger.interface import Health, MemberHealth
from stoker.protocol.requests import ClusterStats, HostStats, InstanceStats
from stoker.protocol.signals import Load, Summary


def healthy(models=2, sandboxes=2, **counters):
    load = Load("", running=4, hit_rate_predicted=0.95, hit_rate_observed=0.93)
    instances = [InstanceStats(f"m-{n}", "node", "coder", 8, "up", load) for n in range(models)]
    instances += [
        InstanceStats(f"s-{n}", "node", "sandbox", 8, "up", None) for n in range(sandboxes)
    ]
    host = HostStats("host-0", 4, {"working": 3}, 7, counters, 2.0, 9.0, True, Summary("host-0"))
    return ClusterStats("app", "1", ["root"], "aware", 4, [host], instances, "global-0", None)


def ledger(up=3, used_bytes=10):
    return Health(
        [MemberHealth(f"l-{n}", n < up, n == 0, False, used_bytes) for n in range(3)], 100
    )
