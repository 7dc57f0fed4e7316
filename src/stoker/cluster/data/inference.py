"""What the sessions in an earlier release's backup show of the settings that it did not record."""

from math import inf

from msgspec.structs import replace

from stoker.api.checks import DEFAULT_TENANT
from stoker.cluster.data.served_with import ServedWith
from stoker.config import ClusterConfig, TenantConfig
from stoker.host.shards.expiry import has_expired, seems_idle
from stoker.host.storage.chunks import read_log
from stoker.host.storage.records import Head, Opened, Row, head_key, log_prefix, row_prefix
from stoker.host.storage.uptime import UPTIME_KEY
from stoker.ledger.checksums import is_set_aside
from stoker.ledger.interface import Items
from stoker.protocol import stored

_LATE_S = 3600.0
"""A session that has outlived a limit by this much was not just about to be removed."""


def infer_served_with(served: ServedWith, shards: int, items: Items, taken_at: float) -> ServedWith:
    """`items` are the uptime, heads, rows and logs. A limit that is known only to be longer than
    the default is infinite, and a tenant whose token is not known has none."""
    heads, defaults = dict(items), ClusterConfig(app="")
    served_s = stored.decode(heads[UPTIME_KEY], float) if UPTIME_KEY in heads else 0.0
    by_prefix: dict[bytes, Items] = {}
    for key, value in sorted(each for each in items if not is_set_aside(each[1])):
        by_prefix.setdefault(key[: len(row_prefix(0))], []).append((key, value))
    tenants: set[str] = set()
    limits_s: dict[str, float] = {}
    for shard in range(shards):
        for _, records in read_log(by_prefix.get(log_prefix(shard), [])):
            tenants |= {each.tenant for _, each in records if isinstance(each, Opened)}
        for _, value in by_prefix.get(row_prefix(shard), []):
            row, head = stored.decode(value, Row), stored.decode(heads[head_key(shard)], Head)
            tenants.add(row.tenant)
            # Format 1 has no uptime, and went by dates.
            uptime_s = head.uptime_s + served_s or taken_at - row.updated_at
            if has_expired(row, uptime_s - _LATE_S, defaults):
                limits_s["retention_s"] = inf
            if seems_idle(row, uptime_s - _LATE_S, defaults):
                limits_s["idle_expiry_s"] = inf
    if served.tenants is None and (named := sorted(tenants - {DEFAULT_TENANT, ""})):
        served = replace(served, tenants={name: TenantConfig() for name in named})
    return replace(served, limits_s=served.limits_s or limits_s)
