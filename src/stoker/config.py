"""The shape of a cluster: the one TOML file that every node reads."""

from ipaddress import ip_address
from typing import Annotated, Literal
from urllib.parse import urlsplit

from msgspec import Meta, Struct, field
from msgspec.structs import replace

SANDBOX_POOL = "sandbox"
STANDIN_ENGINE = "standin"
DEFAULT_TENANT = "default"
"""The tenant of every caller of a cluster that has no tokens."""
DEFAULT_PORT = 7420
UNSTATED_SHARDS = 64
"""What a configuration or a data folder has if it names no count."""

Role = Literal["host", "global", "instances"]
Weight = Annotated[float, Meta(ge=0.001, le=1000)]
TokenBudget = Annotated[int, Meta(ge=0, le=2**53)]
Cell = Annotated[int, Meta(ge=0, lt=10_000)]
"""The number of a part of the cluster that has its own ledger and nodes."""


class _Table(Struct, forbid_unknown_fields=True, kw_only=True, omit_defaults=True):
    pass


class InstanceConfig(_Table, kw_only=True):
    """One model server or sandbox, and so one local controller."""

    name: str
    pool: str = SANDBOX_POOL
    slots: int = 8
    url: str = ""
    """A model server's base URL. `/v1` is added unless its path names a version."""
    engine: str = ""
    """Its adapter. If empty it is `openai`, but only a server that says what it is gets tools."""
    model: str = ""
    """The name that the engine knows the model by. The pool's name if empty."""
    api_key_env: str = ""
    cache_tokens: int = 0
    """The size of the prefix cache. 0: ask the engine."""
    store_tokens: int = 0
    """This server's part of a KV store that its pool shares, disks included. Engines do not say."""
    rank: int | None = None
    """The data-parallel rank that this instance is, of a vLLM or SGLang that has several. Without
    it, the instance is all of them, and each chat is kept on one by a hash of its name."""
    timeout_s: float = 0.0
    """The `timeout` of calls that have none. 0: a silent request is given three hours."""
    stream: Literal["checked", "trusted"] = "checked"
    """`trusted` gives live text where the engine cannot show that a stream is whole. It is off,
    since a piece that a proxy dropped would be committed. Turn it on if nothing between Stoker and
    the model rewrites streams. See journal/stream-evidence.md."""
    shared_cache: bool = False
    """Lets several tenants use a server that is not known to keep their caches apart. It is off,
    since one could then time another's prompts. Turn it on if the tenants trust each other, or the
    server caches no prompts. See journal/unknown-servers.md."""

    @property
    def target(self) -> tuple[object, ...]:
        """The same for two entries of one server. An address can serve several models or ranks."""
        url = self.url.rstrip("/").removesuffix("/v1")
        return url, self.pool, self.model or self.pool, self.rank, self.api_key_env


class NodeConfig(_Table, kw_only=True):
    """One process."""

    name: str
    role: Role
    cell: Cell = 0
    address: str
    """`host:port` for other nodes."""
    http: str = ""
    """`host:port` for clients on a host; for metrics and health on other nodes."""
    instances: list[InstanceConfig] = []
    workers: int = 0
    """Shared tool worker processes of this node, or on a host, how many tenants can have agent
    workers of their own. 0: choose from the cores, or 64."""
    memory_bytes: Annotated[int, Meta(ge=0)] = 0
    """The most that a host and its workers should use. 0: whatever their machine and their cgroups
    have left."""


class LedgerMember(_Table, kw_only=True):
    """One etcd member and its supervisor."""

    name: str
    client: str
    peer: str
    supervisor: str


class LedgerConfig(_Table, kw_only=True):
    """One etcd cluster. Each cell has one."""

    cell: Cell = 0
    members: list[LedgerMember]
    quota_bytes: int = 8 << 30
    blob_quota_bytes: int = 0
    """What the tenants share of each member's disk. 0: four fifths of what blobs could take."""


class TlsConfig(_Table, kw_only=True):
    """Files for mutual TLS between nodes and to etcd."""

    ca: str
    cert: str
    key: str
    names: tuple[str, ...] = ()
    """What clients call the hosts, such as a load balancer's name. `stoker certs` adds these."""


class TenantConfig(_Table, kw_only=True):
    """A bearer token's holder."""

    token_sha256: str = ""
    operator: bool = False
    private_cache: bool = False
    weight: Weight = 1.0
    """Its claim on a full pool, beside other tenants'."""
    tokens_per_day: TokenBudget | None = None
    tokens_per_month: TokenBudget | None = None
    """Both count prompts and output. Once either is used up, the tenant starts nothing new."""
    token_made_at: Annotated[float, Meta(ge=0, le=2**33)] = 0.0
    """The Unix time at which `stoker token` made the token. It replaces any from before then."""

    @property
    def has_budget(self) -> bool:
        return self.tokens_per_day is not None or self.tokens_per_month is not None


class ClusterConfig(_Table, kw_only=True):
    """The whole file."""

    app: str
    """`module:attribute` or `path/to/file.py[:attribute]`."""
    data: str = "stoker-data"
    policy: str = "aware"
    """A built-in policy's name, or `module:attribute`."""
    policy_options: dict[str, float] = {}
    speed: float = 1.0
    """How many times faster than life the workload runs. Only benchmarks change it."""
    shards: int = UNSTATED_SHARDS
    retention_s: float = 86_400.0
    """How long an ended session's result and events are kept."""
    idle_expiry_s: float = 30 * 86_400.0
    """How long a session may wait for a message before it is closed."""
    commit_every_ms: float = 10.0
    """The tick on which busy hosts commit. A longer one saves CPU, and adds to each step."""
    stream_unwatched: bool = True
    """Calls are streamed while nobody watches, so that a viewer who comes later sees them from
    their start. A large fleet stops that if it has no viewers. Turn it off if yours has only the
    odd one, to spare its engines and model nodes."""
    frame_log: bool = False
    """Hosts write steps' records to the members' disks, and only a tip to etcd, whose file then
    stays small enough for a member to return under load. It is off because it adds to a busy host's
    slowest steps. Turn it on for a cell of over a thousand steps a second. It can be turned off
    again. See journal/log-in-frames.md and journal/overhead-of-frames.md."""
    lease_grace_s: Annotated[float, Meta(ge=0, le=600)] = 0.0
    """How long objects and their running methods outlast an outage of the ledger. `stoker init`
    sets it. It is off otherwise, since objects wait this long after every node has restarted at
    once, which is usual on one machine. See journal/ledger-outages.md."""
    allow_open: bool = False
    """Lets a cluster that has had tokens start with none. It is off, so that a lost or older file
    cannot open a cluster. Turn it on to give tokens up. See journal/data-folders.md."""
    allowed_origins: tuple[str, ...] = ()
    """The origins, such as `https://app.example.com`, whose pages may call the API with a token."""
    allow_media_urls: bool = False
    """Lets gateway clients name media by address, which the engine then fetches. It is off, since a
    client could so reach the engine's own network and files. Turn it on if the engines restrict
    what they fetch. See journal/bugs/media-urls.md."""
    hide_node_files: bool = True
    """Keeps the key, this file and the ledger's folders from the workers of tools and agents."""
    directories: Annotated[str, Meta(pattern="^/")] = "/var/tmp"
    """The folder in which every sandbox keeps its objects' durable directories."""
    ledgers: list[LedgerConfig] = []
    nodes: list[NodeConfig] = []
    tls: TlsConfig | None = None
    tenants: dict[str, TenantConfig] = field(default_factory=dict)

    def states(self, key: str) -> bool:
        """Whether the file gives this number, even if it gives the default. Only an absent key has
        the very object that is the default, which is also how it is left out when written."""
        return getattr(self, key) is not getattr(ClusterConfig(app=""), key)

    @property
    def cells(self) -> list[int]:
        return sorted(ledger.cell for ledger in self.ledgers) or [0]

    def of_cell(self, cell: int) -> "ClusterConfig":
        """Return this configuration without the ledgers and nodes of the other cells."""
        ledgers = [ledger for ledger in self.ledgers if ledger.cell == cell]
        return replace(self, ledgers=ledgers, nodes=[it for it in self.nodes if it.cell == cell])

    def hosts_beyond(self, cell: int) -> dict[int, list[str]]:
        """The addresses of the hosts of every other cell."""
        found: dict[int, list[str]] = {}
        for node in self.nodes:
            if node.role == "host" and node.cell != cell:
                found.setdefault(node.cell, []).append(node.address)
        return found

    @property
    def token_holders(self) -> dict[str, TenantConfig]:
        """With none, the cluster is open to every user of its machine."""
        return {name: each for name, each in self.tenants.items() if each.token_sha256}

    @property
    def instances(self) -> list[InstanceConfig]:
        return [instance for node in self.nodes for instance in node.instances]

    @property
    def tick_s(self) -> float:
        return self.commit_every_ms / 1000 / self.speed


def shards_for(hosts: int) -> int:
    """Choose the shards of a new cluster on one machine. With under three a host, a dead host's
    work would fall on few survivors."""
    return 3 * max(hosts, 4)


def split_address(address: str) -> tuple[str, int]:
    """Split `host:port` or `[v6]:port`. Raises `ValueError`."""
    parts = urlsplit(f"//{address}")
    if parts.netloc != address or "@" in address or not parts.hostname or not parts.port:
        raise ValueError(address)
    return parts.hostname, parts.port


def is_loopback(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
