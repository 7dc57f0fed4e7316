"""What operators ask of a running cluster: its usage, its tenants and its model servers."""

from datetime import date
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, field

from stoker.config import InstanceConfig, TokenBudget, Weight
from stoker.protocol.cells import TableEntry
from stoker.protocol.steps import Wire

REQUEST_ID_HEADER = "Stoker-Request-Id"
"""It carries a change's `request_id`, which all its copies share. Only one of them takes effect."""


class ReadUsage(Wire):
    """Replies with `UsageReport`. Days are in UTC, and both ends count. By default, this month."""

    tenant: str | None = None
    since: date | None = None
    until: date | None = None
    by_day: bool = False


class Used(Struct, omit_defaults=True):
    """What one tenant has used of one pool. `cached_tokens` are among the `prompt_tokens`."""

    tenant: str
    pool: str
    steps: int
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    seconds: float
    """How long its steps were in service. In the pool `sandbox`, this is sandbox time."""
    day: date | None = None
    parcel: str = ""
    """Only between hosts: it names a total that two cells may hold, while one is being retired."""


class UsageReport(Struct, tag=True, tag_field="type"):
    since: date
    until: date
    rows: list[Used]


class TenantChange(Struct, forbid_unknown_fields=True):
    """What is left out stays as it is. An empty digest revokes the token. A null lifts a budget."""

    operator: bool | UnsetType = UNSET
    private_cache: bool | UnsetType = UNSET
    weight: Weight | UnsetType = UNSET
    tokens_per_day: TokenBudget | UnsetType | None = UNSET
    tokens_per_month: TokenBudget | UnsetType | None = UNSET
    token_sha256: Annotated[str, Meta(pattern=r"^([0-9a-f]{64})?(?!\n)$")] | UnsetType = UNSET


class ReadTenants(Wire):
    """Replies with `TenantList`, as do the next three, with the one tenant or none."""


class SetTenant(Wire):
    name: str
    change: TenantChange
    request_id: str = ""


class RemoveTenant(Wire):
    name: str
    request_id: str = ""


class EnableToken(Wire):
    """Accept again a token that a restore has disabled. With no name, accept all of them."""

    name: str = ""
    request_id: str = ""


class TenantView(Struct):
    name: str
    has_token: bool
    operator: bool
    private_cache: bool
    weight: float
    tokens_per_day: int | None
    tokens_per_month: int | None
    token_disabled: bool = False
    """A restore has disabled its token."""


class TenantList(Struct, tag=True, tag_field="type"):
    tenants: list[TenantView]


class ReadServers(Wire):
    """Replies with `ServerList`, as do the next two, with the one server or none."""

    to_share: bool = False
    """Between cells: raise `Conflict` if one of the cell's servers cannot take a second tenant."""


class AddServer(Wire):
    """It replaces an added server of the same name, once that has finished its requests."""

    config: InstanceConfig
    request_id: str = ""


class RemoveServer(Wire):
    name: str
    request_id: str = ""


class Carried(Struct):
    name: str
    node: str
    state: Literal["starting", "up", "draining", "lost"]


class ServerView(Struct):
    """A model server that was added while the cluster ran, or a DNS name for many."""

    config: InstanceConfig
    removing: bool
    instances: list[Carried]


class ServerList(Struct, tag=True, tag_field="type"):
    servers: list[ServerView]


class CatchUp(Wire):
    """Between hosts: read the settings now, so that a change holds once it has been answered."""

    whole_cell: bool
    settings: dict[str, TableEntry] = field(default_factory=dict)
    """Those of the tenant that has changed, for a host that cannot read them."""
    tenant: str = ""


OfTenants = ReadTenants | SetTenant | RemoveTenant | EnableToken
OfServers = ReadServers | AddServer | RemoveServer
Operation = ReadUsage | OfTenants | OfServers
OperationReply = UsageReport | TenantList | ServerList
