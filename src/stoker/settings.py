"""What operators change while a cluster runs: its tenants and its model servers.

Both are kept in the table of settings that every node reads with the membership.
"""

from collections.abc import Awaitable, Callable, Mapping
from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from stoker.config import InstanceConfig, TenantConfig
from stoker.errors import Unauthorized
from stoker.ledger.replica import Replica
from stoker.ledger.tentative import standing
from stoker.protocol import stored
from stoker.protocol.requests import Credential

TENANT = "tenant/"
"""Then `NAME/FIELD`. Each field is an entry, so no change can undo another that it races with.
A tenant that was added with no setting has one with no field."""
REMOVED_PRIVATE = "private/"
"""Then the name of a tenant that had `private_cache` when it was removed. Its sessions go on."""
SERVER, PLACEMENT = "server/", "placement/"
"""Then the name of an `AddedServer`, or that of an instance with a `InstancePlacement`."""

DNS_SCHEME = "dns+"

T = TypeVar("T")


class AddedServer(Struct, frozen=True):
    cell: int
    config: InstanceConfig
    removing: bool = False


class InstancePlacement(Struct, frozen=True):
    """The node that carries the controller of one instance of an added server."""

    cell: int
    node: str
    config: InstanceConfig


def decoded(settings: Replica, prefix: str, kind: type[T]) -> dict[str, T]:
    return {name: stored.decode(value, kind) for name, value in settings.under(prefix).items()}


class Tenants(dict[str, TenantConfig]):
    """A node's tenants by name: its file's, with what has been set since laid over them.
    It changes in place, as do its attributes."""

    def __init__(self, in_file: Mapping[str, TenantConfig]) -> None:
        self.weights: dict[str, float] = {}
        """The tenants' weights that are not 1."""
        self.by_digest: dict[str, str] = {}
        self.catch_up: Callable[[], Awaitable[None]] | None = None
        """A host sets this. It brings the table up to date, or raises `Unavailable`."""
        self._in_file = in_file
        self._entries: dict[str, bytes] = {}
        self.has_tokens = any(each.token_sha256 for each in in_file.values())
        """Only the file decides that, since a node hides its files from tools as it starts."""
        self._rebuild()

    def follow(self, settings: Replica) -> None:
        if (entries := standing(settings, TENANT)) != self._entries:
            self._entries = entries
            self._rebuild()

    def verify(self, credential: Credential | None) -> None:
        """Raise unless the token has, as of now, the rights that it was accepted with."""
        if credential is not None and (
            self.by_digest.get(credential.digest) != credential.tenant
            or (credential.operator and not self[credential.tenant].operator)
        ):
            raise Unauthorized("the bearer token is not known, or has lost its rights")

    def _rebuild(self) -> None:
        for table in (self, self.weights, self.by_digest):
            table.clear()
        self.update(self._in_file)
        for key, value in self._entries.items():
            name, _, field = key.rpartition("/")
            change: dict[str, Any] = {field: stored.decode(value, object)} if field else {}
            self[name] = replace(self.get(name) or TenantConfig(), **change)
        self.weights |= {name: it.weight for name, it in self.items() if it.weight != 1}
        self.by_digest |= {it.token_sha256.lower(): n for n, it in self.items() if it.token_sha256}


class ChangeChecks:
    """The checks of a change that need a real machine. Each raises `ConfigError`."""

    async def second_tenant(self) -> None:
        pass

    async def server(self, config: InstanceConfig) -> None:
        pass


def server_of(instance: str) -> str:
    """The name of its entry. Each address that DNS gives for one is an instance `NAME@ADDRESS`."""
    return instance.partition("@")[0]
