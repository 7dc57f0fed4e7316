"""What makes a well-typed configuration usable and safe."""

import math
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import NamedTuple
from urllib.parse import urlsplit

from msgspec.structs import replace

from stoker.config import (
    SANDBOX_POOL,
    ClusterConfig,
    InstanceConfig,
    NodeConfig,
    is_loopback,
    split_address,
)
from stoker.errors import ConfigError
from stoker.limits import NAME_CHARS_MAX

SHARDS_MAX = 4096
QUOTA_BYTES_MIN = 16 << 20
QUOTA_BYTES_MAX = 16 << 40
"""etcd maps the whole quota into its address space, and does not start if that fails."""
_NAME = re.compile(r"[A-Za-z0-9][\w.-]{0,62}", re.ASCII)
_CERTIFIED = re.compile(r"(\*\.)?[\w.-]+|[0-9a-fA-F]*:[0-9a-fA-F]*:[0-9a-fA-F:.]*", re.ASCII)
_WILDCARDS = ("0.0.0.0", "::")


class Listener(NamedTuple):
    owner: str
    key: str
    host: str
    port: int


def validate(config: ClusterConfig, embedded: bool = False) -> None:
    """Raise `ConfigError` for the first problem found."""
    _check_numbers(config)
    _require(
        config.ledgers or embedded,
        "there is no [[ledgers]] table. `stoker init` writes a whole file",
    )
    _check_ledgers(config)
    _check_nodes(config.nodes)
    _check_cells(config)
    for name in _names(config):
        _check_name(name)
    _check_unique(_names(config), "the name")
    _check_unique(_sockets(config), "the address")
    _check_security(config)


def check_newcomer(config: ClusterConfig, node: NodeConfig) -> None:
    """The same, for a node that joins the cluster of a valid file."""
    _check_name(node.name)
    _require(
        node.name not in _names(config),
        f"the file already has a {node.name}. Choose another name, or leave out --join to run it",
    )
    _require(node.cell in config.cells, f"no [[ledgers]] table has `cell = {node.cell}`")
    _require(node.role != "host" or node.http, f"{node.name} is a host, so it needs --http")
    for instance in node.instances:
        check_instance(instance)
    _check_unique(_sockets(grown := replace(config, nodes=[*config.nodes, node])), "the address")
    _check_security(grown)


def _names(config: ClusterConfig) -> list[str]:
    members = [member for ledger in config.ledgers for member in ledger.members]
    return [it.name for group in (members, config.nodes, config.instances) for it in group]


def _check_name(name: str) -> None:
    _require(
        _NAME.fullmatch(name),
        f"the name {name!r} must be 1 to 63 letters, digits, dots, dashes or underscores",
    )


def listeners(config: ClusterConfig) -> Iterator[Listener]:
    """Every address that something listens on."""
    named = [
        (member.name, key, getattr(member, key))
        for ledger in config.ledgers
        for member in ledger.members
        for key in ("client", "peer", "supervisor")
    ]
    named += [(node.name, "address", node.address) for node in config.nodes]
    named += [(node.name, "http", node.http) for node in config.nodes if node.http]
    for owner, key, address in named:
        try:
            host, port = split_address(address)
        except ValueError:
            raise ConfigError(
                f"{owner}: `{key}` must be host:port, as in 10.0.0.1:7000, not {address!r}"
            ) from None
        _require(
            key == "http" or host not in _WILDCARDS,
            f"{owner}: other machines connect to `{key}`, so it cannot be {host}",
        )
        _require(host.isascii(), f"{owner}: write the name {host} in its ASCII form, with xn--")
        yield Listener(owner, key, host, port)


def _sockets(config: ClusterConfig) -> Iterator[str]:
    """Yield each address in a normal form. A wildcard counts as its node's own machine."""
    everyone = list(listeners(config))
    machines = {each.owner: each.host for each in everyone if each.key == "address"}
    for each in everyone:
        host = machines[each.owner] if each.host in _WILDCARDS else each.host
        yield f"{'127.0.0.1' if host == 'localhost' else host}:{each.port}"


def _check_nodes(nodes: list[NodeConfig]) -> None:
    _require(any(node.role == "host" for node in nodes), 'no node has role = "host"')
    for node in nodes:
        _check_node(node)
        for instance in node.instances:
            check_instance(instance)


def check_listed_once(config: ClusterConfig) -> None:
    """For the model servers of each cell. Nodes do not ask this, since earlier releases did not."""
    names: dict[tuple[object, ...], str] = {}
    for node, each in ((at, it) for at in config.nodes for it in at.instances if it.url):
        # A loopback URL names a server on the machine of the node that lists it.
        machine = split_address(node.address)[0]
        is_local = is_loopback(urlsplit(each.url).hostname or "") and not is_loopback(machine)
        first = names.setdefault((node.cell, is_local and machine, each.target), each.name)
        _require(
            first == each.name,
            f"{first} and {each.name} are both {each.url} in the pool {each.pool!r}, and Stoker "
            "would take the two for separate machines. List it once, with all its slots",
        )


def check_instance(instance: InstanceConfig) -> None:
    name = instance.name
    _require(instance.slots >= 1, f"{name}: `slots` must be at least 1")
    _require(instance.cache_tokens >= 0, f"{name}: `cache_tokens` cannot be negative")
    for field in ("slots", "cache_tokens", "store_tokens", "rank"):
        number = getattr(instance, field) or 0
        _require(0 <= number <= 2**53, f"{name}: `{field}` cannot be negative or over 2**53")
    _require(instance.timeout_s >= 0, f"{name}: `timeout_s` cannot be negative")
    if instance.pool == SANDBOX_POOL:
        _require(not instance.url, f"{name} has a `url`, so it needs the `pool` that it serves")
        return
    try:
        url = urlsplit(instance.url)
        usable = url.scheme in ("http", "https") and url.hostname and url.port != 0
    except ValueError:
        usable = False
    _require(usable, f"{name}: a model server needs a `url` such as http://10.0.0.1:8000")
    _require(
        re.fullmatch(r"([A-Za-z_]\w*)?", instance.api_key_env),
        f"{name}: `api_key_env` is the name of an environment variable, not the key itself",
    )


def _require(holds: object, problem: str) -> None:
    if not holds:
        raise ConfigError(problem)


def _check_unique(values: Iterable[str], what: str) -> None:
    for value, count in Counter(values).items():
        _require(count == 1, f"{what} {value} is used {count} times")


def _check_numbers(config: ClusterConfig) -> None:
    _require(config.app, "`app` is empty")
    _require(1 <= config.shards <= SHARDS_MAX, f"`shards` must be from 1 to {SHARDS_MAX}")
    for key in ("speed", "retention_s", "idle_expiry_s"):
        _require(0 < getattr(config, key) < math.inf, f"`{key}` must be a number above 0")
    _require(0 < config.commit_every_ms <= 100, "`commit_every_ms` must be above 0 and at most 100")
    for origin in config.allowed_origins:
        looks = "looks like https://app.example.com: lower case, with no path and no `*`"
        _require(
            re.fullmatch(r"https?://[a-z0-9.:\[\]-]+", origin), f"each of `allowed_origins` {looks}"
        )


def _check_ledgers(config: ClusterConfig) -> None:
    _require(len(config.ledgers) <= config.shards, "there are more cells than shards")
    for index, ledger in enumerate(config.ledgers):
        count = len(ledger.members)
        _require(count in (1, 3, 5, 7), f"ledgers[{index}] has {count} members: use 3 or 5")
        _require(
            QUOTA_BYTES_MIN <= ledger.quota_bytes <= QUOTA_BYTES_MAX,
            f"ledgers[{index}]: `quota_bytes` must be at least {QUOTA_BYTES_MIN} (16 MiB) "
            f"and at most {QUOTA_BYTES_MAX} (16 TiB)",
        )


def _check_cells(config: ClusterConfig) -> None:
    cells = config.cells
    _require(
        len(set(cells)) == len(cells),
        "two [[ledgers]] tables have the same `cell`. Each ledger is a cell with nodes of its own: "
        "give the tables `cell = 0`, `cell = 1` and so on in their order, and each node its `cell`",
    )
    pools = {cell: set[str]() for cell in cells}
    for node in config.nodes:
        _require(node.cell in pools, f"{node.name}: no [[ledgers]] table has `cell = {node.cell}`")
        pools[node.cell].update(each.pool for each in node.instances)
    hosted = {node.cell for node in config.nodes if node.role == "host"}
    every_pool = set[str]().union(*pools.values())
    for cell in cells:
        _require(cell in hosted, f'cell {cell} has no node with role = "host"')
        for pool in sorted(every_pool - pools[cell]):
            raise ConfigError(
                f"cell {cell} has no instance of the pool {pool!r}, and its sessions can use no "
                "other cell's. To share a server, list it in each cell with a part of its `slots`"
            )


def _check_node(node: NodeConfig) -> None:
    if node.role == "instances":
        _require(node.instances, f"{node.name} has no [[nodes.instances]] table")
    else:
        _require(not node.instances, f'{node.name} lists instances, so it needs role = "instances"')
    _require(node.role != "host" or node.http, f"{node.name} is a host, so it needs `http`")
    _require(node.workers >= 0, f"{node.name}: `workers` cannot be negative")


def _check_security(config: ClusterConfig) -> None:
    for name in config.tls.names if config.tls else ():
        looks = "is a host name, a wildcard such as *.example.com, or an IP address, with no port"
        _require(_CERTIFIED.fullmatch(name), f"each of the [tls] table's `names` {looks}")
    for name in config.tenants:  # A slash ends a tenant's name in the ledger's keys.
        _require(name and "/" not in name, f"the tenant's name {name!r} is empty or has a slash")
        _require(
            len(name) <= NAME_CHARS_MAX,
            f"the tenant's name {name[:20]!r}... has over {NAME_CHARS_MAX} characters",
        )
    digests = {name: each.token_sha256 for name, each in config.token_holders.items()}
    for name, digest in digests.items():
        _require(
            re.fullmatch(r"[0-9a-f]{64}", digest),
            f"tenants.{name}: `token_sha256` must be 64 lower-case hex digits, from `stoker token`",
        )
    _require(len(set(digests.values())) == len(digests), "two tenants have the same token")
    exposed = next((each for each in listeners(config) if not is_loopback(each.host)), None)
    if exposed:
        why = f"{exposed.owner} listens on {exposed.host}, beyond loopback, so the cluster needs"
        _require(config.tls, f"{why} a [tls] table: see `stoker certs --help`")
        _require(digests, f"{why} a tenant with a token: see `stoker token --help`")
