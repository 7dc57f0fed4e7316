"""What a cluster's data was served with, so that a later start cannot quietly serve it with less.

The record is in each ledger, and so in every backup.
"""

from collections.abc import Collection, Iterable
from math import inf
from typing import ClassVar

from msgspec import Struct, field
from msgspec.structs import replace

from stoker.config import SANDBOX_POOL, STANDIN_ENGINE, ClusterConfig, TenantConfig
from stoker.errors import ConfigError
from stoker.ledger import large_values
from stoker.ledger.interface import Items, Ledger, Range
from stoker.membership import MEMBERS, EnrolledNode
from stoker.protocol import stored

SERVED_WITH_KEY = b"cluster/usage"
EVIDENCE = (*large_values.ranges(SERVED_WITH_KEY), Range.prefix(MEMBERS))
"""The keys that `ServedWith.read` needs."""
LIMITS = {"retention_s": "delete results", "idle_expiry_s": "close waiting sessions"}
"""The settings by which sessions expire, and what each does."""


class ServedWith(Struct, frozen=True):
    stored_format: ClassVar[int] = 3
    real_pools: dict[str, bool] = field(default_factory=dict)
    """For each model pool that has been served, whether a real model ever served it."""
    pools_unknown: bool = False
    """The data is from a backup that does not show what served its pools."""
    tenants: dict[str, TenantConfig] | None = None
    """The file's tenants when a host last started, if any had a token. None if never recorded."""
    limits_s: dict[str, float] = field(default_factory=dict)
    """The values of `LIMITS` when a host last started. Earlier formats did not record them."""

    @classmethod
    def read(cls, items: Items) -> "ServedWith":
        """Release 0.3.0 kept no record. Its membership lists the model servers, and of those only
        the stand-ins take retention hints."""
        if (record := large_values.joined(SERVED_WITH_KEY, items)) is not None:
            return stored.decode(record, cls)
        members = (stored.decode(it, EnrolledNode) for key, it in items if key.startswith(MEMBERS))
        instances = (each for member in members for each in member.instances)
        return cls()._with_pools((each.pool, not each.hints) for each in instances)

    def after(self, config: ClusterConfig, serves_clients: bool) -> "ServedWith":
        """The record once a node has started with this file. Raises if the file would leave a
        cluster that had tokens open to all, or expire its sessions sooner without saying so."""
        served = self._with_pools((i.pool, i.engine != STANDIN_ENGINE) for i in config.instances)
        if not serves_clients:
            return served
        check_stays_closed(self.tenants or {}, config)
        self.check_keeps_as_long(config)
        limits_s = {key: getattr(config, key) for key in LIMITS}
        return replace(
            served, tenants=dict(config.tenants) if config.token_holders else {}, limits_s=limits_s
        )

    def check_keeps_as_long(self, config: ClusterConfig) -> None:
        for key, before_s in self.limits_s.items():
            if before_s > (now_s := getattr(config, key)) and not config.states(key):
                had = f"a longer `{key}`" if before_s == inf else f"`{key} = {before_s:.15g}`"
                raise ConfigError(
                    f"these sessions were kept with {had}, and this cluster's file has none, so "
                    f"it would {LIMITS[key]} after {now_s:.15g} s. Put `{key}` at the top of the "
                    "file, with the value that you want"
                )

    def lend_settings(self, config: ClusterConfig) -> dict[str, object]:
        """Return the backup's settings that a new cluster takes, since its file lacks them."""
        settings: dict[str, object] = {
            key: value
            for key, value in self.limits_s.items()
            if value not in (inf, getattr(config, key)) and not config.states(key)
        }
        tenants = {name: it for name, it in (self.tenants or {}).items() if it != TenantConfig()}
        has_tokens = any(it.token_sha256 for it in tenants.values())
        if has_tokens and not (config.tenants or config.allow_open):
            settings["tenants"] = tenants
        return settings

    def keeping_tokens(self, digests: Collection[str]) -> "ServedWith":
        """Drop all other tokens. Their tenants' names stay, to show that the cluster had some."""
        tenants = self.tenants and {
            name: each if not each.token_sha256 or each.token_sha256 in digests else TenantConfig()
            for name, each in self.tenants.items()
        }
        return replace(self, tenants=tenants)

    def may_be_real(self, pool: str) -> bool:
        return self.real_pools.get(pool, self.pools_unknown)

    def _with_pools(self, served: Iterable[tuple[str, bool]]) -> "ServedWith":
        pools = dict(self.real_pools)
        for pool, real in served:
            if pool != SANDBOX_POOL:
                pools[pool] = real or pools.get(pool, False)
        return replace(self, real_pools=pools)


def check_stays_closed(had: Collection[str], config: ClusterConfig) -> None:
    """Raise if a cluster that had these tenants would become open without having asked to."""
    if had and not config.token_holders and not config.allow_open:
        raise ConfigError(
            f"this cluster had tenants with tokens ({', '.join([*had][:5])}), and its file now "
            "has none, so every user of the machine would be an operator. Add one with "
            "`stoker token`, or put `allow_open = true` at the top of the file"
        )


async def read_evidence(ledger: Ledger) -> Items:
    return [item for items in await ledger.read(EVIDENCE) for item in items]


async def record_served_with(ledger: Ledger, config: ClusterConfig, serves_clients: bool) -> None:
    """Safe to repeat. It writes only if the record changes."""
    while True:
        items = await read_evidence(ledger)
        before = large_values.joined(SERVED_WITH_KEY, items)
        after = stored.encode(ServedWith.read(items).after(config, serves_clients))
        if after == before or await large_values.swap(ledger, SERVED_WITH_KEY, items, after):
            return
