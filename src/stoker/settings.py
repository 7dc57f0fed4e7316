"""What operators change while a cluster runs: its tenants and its model servers.

Both are kept in the table of settings that every node reads with the membership.
"""

import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import replace
from xxhash import xxh3_64_digest

from stoker.config import InstanceConfig, TenantConfig
from stoker.errors import Unauthorized
from stoker.ledger.replica import Replica, newer
from stoker.ledger.tentative import ABSENT, standing
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry
from stoker.protocol.requests import Credential

TENANT = "tenant/"
"""Then `NAME/FIELD`. Each field is an entry, so no change can undo another that it races with.
A tenant that was added with no setting has one with no field."""
RESTORE = "~"
"""In place of a tenant's name, for what the last restore left. It sorts after every name, so other
cells copy a host's revocations before they copy its word that it has made them."""
HOLD, RESTORE_TOKEN, WITNESS = (f"{TENANT}{RESTORE}/{it}" for it in ("hold", "token", "witness:"))
"""These hold a `TokenHold`, a `RestoreToken`, and for each host that has started since, its
`Witness`."""
JOINED_HOSTS = f"{TENANT}{RESTORE}/joined"
"""It is set once a host has joined that no file lists. Such a host may have been the only one to
see a revocation, and may be gone with its disk, so from then on no hold ends by itself."""
ENABLED = "enabled"
"""A tenant's field, which names the one token of its own that a hold does not cover."""
REMOVED_PRIVATE = "private/"
"""Then the name of a tenant that had `private_cache` when it was removed. Its sessions go on."""
SERVER, PLACEMENT = "server/", "placement/"
"""Then the name of an `AddedServer`, or that of an instance with a `InstancePlacement`."""

FIRST_LIST = "first-list/"
"""Then a server's name, a slash and a digest of its settings. It holds its first model's names."""

RECEIPTS = "receipts/"
"""Then what an operator has changed. It holds digests of the last few requests that did so."""
RECEIPTS_KEPT = 16

DNS_SCHEME = "dns+"

_NO_RIGHTS = {"token_sha256": stored.encode(""), "operator": stored.encode(False)}
"""The fields that `stoker token` replaces, each with the value that grants nothing."""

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


class TokenHold(Struct, frozen=True):
    """A backup cannot know which of its tokens were revoked later, so a restore disables them all.
    See journal/bugs/a-restore-with-no-proof-revived-tokens.md."""

    id: str
    hosts: list[str]
    """If all these have kept their notes of revocations, the hold ends by itself."""

    def mark_of(self, digest: str) -> str:
        """Return the value of `ENABLED` for a token. It means nothing to a later restore."""
        return f"{self.id}:{digest}"


class RestoreToken(Struct, frozen=True):
    """What a restore prints: a second token of one tenant, with an operator's rights."""

    tenant: str
    digest: str


class Witness(Struct, frozen=True):
    """A host has kept its note, and has made again every revocation that it saw."""

    hold: str
    hosts: list[str]
    """Those that the cluster had before the restore. Any of them may have seen another."""


def decoded(settings: Replica, prefix: str, kind: type[T]) -> dict[str, T]:
    return {name: stored.decode(value, kind) for name, value in settings.under(prefix).items()}


def receipt_for(settings: Replica, subject: str, request_id: str) -> dict[str, bytes] | None:
    """Return the setting that marks a request as done, or None if it has been done already.
    A late copy of a request would otherwise undo the changes that have followed it."""
    if not request_id:
        return {}
    name, digest = RECEIPTS + subject, xxh3_64_digest(request_id.encode())
    done = stored.decode(entry.value, list[bytes]) if (entry := settings.entries.get(name)) else []
    return None if digest in done else {name: stored.encode([*done, digest][-RECEIPTS_KEPT:])}


class Tenants(dict[str, TenantConfig]):
    """A node's tenants by name: its file's, with what has been set since laid over them.
    It changes in place, as do its attributes."""

    def __init__(self, in_file: Mapping[str, TenantConfig]) -> None:
        self.weights: dict[str, float] = {}
        """The tenants' weights that are not 1."""
        self.by_digest: dict[str, str] = {}
        """The tenant of each token that is accepted."""
        self.hold: TokenHold | None = None
        self.disabled: dict[str, str] = {}
        """The tenant of each token that `hold` keeps out of `by_digest`."""
        self.restore_token: RestoreToken | None = None
        self.catch_up: Callable[[], Awaitable[None]] | None = None
        """A host sets this. It brings the table up to date, or raises `Unavailable`."""
        self.signing_key = b""
        """A host sets this. It signs user tokens, and is the same in every cell."""
        self.on_heard: Callable[[], None] = lambda: None
        self.save_note: Callable[[], Awaitable[None]] | None = None
        """A host that has a disk sets this. It returns once its note of revocations is there."""
        self._in_file = in_file
        self._stored: Mapping[str, TableEntry] = {}
        self._heard: dict[str, TableEntry] = {}
        """Settings that another host has told it of, and that it has yet to read in its ledger."""
        self._entries: dict[str, TableEntry] = {}
        self._replaced: dict[str, TableEntry] = {}
        """The entries that do not count, because `stoker token` made their tenant's token later."""
        self.has_tokens = any(each.token_sha256 for each in in_file.values())
        """Only the file decides that, since a node hides its files from tools as it starts."""
        self._rebuild()

    def follow(self, settings: Replica) -> None:
        self._stored = settings.entries
        self.hear({})

    def hear(self, settings: Mapping[str, TableEntry]) -> None:
        """Apply settings that are stored in some ledger, even if this node cannot reach one."""
        self._heard = newer(self._heard | newer(settings, self._heard), self._stored)
        if (entries := standing({**self._stored, **self._heard}, TENANT)) != self._entries:
            self._entries = entries
            self._rebuild()
        self.on_heard()

    def rights_since(self, noted: Mapping[str, TableEntry]) -> dict[str, TableEntry]:
        """Return the settings of tokens and promotions that supersede the noted ones. A removal is
        given as a revocation, and a change that has turned out not to stand is taken back."""
        rights = {}
        for key, entry in {**self._stored, **self._heard}.items():
            if key.startswith(TENANT) and (none := _NO_RIGHTS.get(key.rpartition("/")[2])):
                lacking = ABSENT if entry.value else TableEntry(entry.at_us, none)
                stands = self._entries.get(key.removeprefix(TENANT), lacking)
                if stands > (last := noted.get(key, ABSENT)) or last == entry:
                    rights[key] = stands
        return rights

    def ended_by(self, noted: Mapping[str, TableEntry]) -> dict[str, TableEntry]:
        """Pick the noted settings that are later than the ledger's, and end a right it gives."""
        ended = {}
        for key, entry in noted.items():
            name, _, field = key.removeprefix(TENANT).rpartition("/")
            held = getattr(self.get(name), field, None)
            is_later = entry.at_us > self._stored.get(key, ABSENT).at_us
            if held and is_later and entry.value != stored.encode(held):
                ended[key] = entry
        return ended

    def revocations_due(self) -> dict[str, TableEntry]:
        """Return the settings that end each token and promotion which the file's token has
        replaced. Without them, those would count again if the file lost that tenant."""
        return {
            TENANT + key: TableEntry(entry.at_us + 1, none)
            for key, entry in self._replaced.items()
            if entry.value != (none := _NO_RIGHTS[key.rpartition("/")[2]])
        }

    def verify(self, credential: Credential | None) -> None:
        """Raise unless the token has, as of now, the rights that it was accepted with."""
        if credential is not None and (
            self.by_digest.get(credential.digest) != credential.tenant
            or (credential.operator and not self.is_operator(credential.digest))
        ):
            raise Unauthorized("the bearer token is not known, or has lost its rights")
        if credential is not None and credential.expires_at and credential.expires_at < time.time():
            raise Unauthorized("the user token has expired")

    def is_operator(self, digest: str) -> bool:
        """Say whether a token of `by_digest` has an operator's rights."""
        printed = self.restore_token
        return self[self.by_digest[digest]].operator or bool(printed and printed.digest == digest)

    def _rebuild(self) -> None:
        for table in (self, self.weights, self.by_digest, self.disabled, self._replaced):
            table.clear()
        self.update(self._in_file)
        for key, entry in self._entries.items():
            name, _, field = key.rpartition("/")
            if name == RESTORE or field == ENABLED:
                continue
            tenant = self.get(name) or TenantConfig()
            if field in _NO_RIGHTS and entry.at_us < tenant.token_made_at * 1e6:
                self._replaced[key] = entry
                continue
            change: dict[str, Any] = {field: stored.decode(entry.value, object)} if field else {}
            self[name] = replace(tenant, **change)
        self.weights |= {name: it.weight for name, it in self.items() if it.weight != 1}
        self.hold = self._unproved_hold()
        for name, tenant in self.items():
            if digest := tenant.token_sha256.lower():
                (self.disabled if self._is_held(name, digest) else self.by_digest)[digest] = name
        printed = self._read(RESTORE_TOKEN, RestoreToken)
        self.restore_token = printed if printed and printed.tenant in self else None
        if self.restore_token:
            self.by_digest[self.restore_token.digest] = self.restore_token.tenant

    def _read(self, key: str, kind: type[T]) -> T | None:
        entry = self._entries.get(key.removeprefix(TENANT))
        return stored.decode(entry.value, kind) if entry else None

    @property
    def has_had_joined_hosts(self) -> bool:
        return JOINED_HOSTS.removeprefix(TENANT) in self._entries

    def _unproved_hold(self) -> TokenHold | None:
        if (hold := self._read(HOLD, TokenHold)) is None:
            return None
        said = (self._read(WITNESS + host, Witness) for host in hold.hosts)
        is_proved = all(
            it and it.hold == hold.id and set(it.hosts) <= set(hold.hosts) for it in said
        )
        return None if hold.hosts and is_proved else hold

    def _is_held(self, name: str, digest: str) -> bool:
        if self.hold is None or self._read(f"{name}/{ENABLED}", str) == self.hold.mark_of(digest):
            return False
        filed, held_at_us = self._in_file.get(name), self._entries[f"{RESTORE}/hold"].at_us
        is_new = filed and filed.token_sha256 == digest and filed.token_made_at * 1e6 > held_at_us
        return not is_new


class ChangeChecks:
    """The checks of a change that need a real machine. Each raises `ConfigError`."""

    async def second_tenant(self) -> None:
        pass

    async def server(self, config: InstanceConfig) -> None:
        pass


def server_of(instance: str) -> str:
    """The name of its entry. Each address that DNS gives for one is an instance `NAME@ADDRESS`."""
    return instance.partition("@")[0]
