"""Adding, changing and removing tenants while the cluster runs."""

from collections.abc import Awaitable, Callable

from msgspec import UNSET, to_builtins
from msgspec.structs import replace

from stoker.config import TenantConfig
from stoker.context import NodeContext
from stoker.errors import Conflict, NotFound, TooLarge, Unavailable
from stoker.ledger.tentative import ABSENT, TENTATIVE, TentativeChange, standing
from stoker.membership import Membership
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry
from stoker.protocol.operations import (
    EnableToken,
    OfTenants,
    ReadTenants,
    RemoveTenant,
    SetTenant,
    TenantList,
    TenantView,
)
from stoker.protocol.requests import CALLER_WAITS, CREDENTIAL
from stoker.settings import (
    ENABLED,
    HOLD,
    REMOVED_PRIVATE,
    RESTORE,
    RESTORE_TOKEN,
    TENANT,
    receipt_for,
)

TENANTS_MAX = 5000
"""Every node reads them all whenever a setting changes."""


class TenantAdmin:
    def __init__(
        self, ctx: NodeContext, membership: Membership, check_servers: Callable[[], Awaitable[None]]
    ) -> None:
        """`check_servers` raises `Conflict` if a model server cannot take a second tenant."""
        self._ctx = ctx
        self._tenants = ctx.tenants
        self._membership = membership
        self._check_servers = check_servers

    async def answer(self, request: OfTenants, tentative: bool = False) -> TenantList:
        """`tentative`: a cell that did not answer may have ended the caller's token."""
        if isinstance(request, ReadTenants):
            return TenantList([*map(self._view, sorted(self._tenants))])
        name, membership = request.name, self._membership
        while True:
            guard = membership.settings_guard()  # The checks read other tenants' settings too.
            self._tenants.verify(CREDENTIAL.get())
            receipt = receipt_for(membership.settings, TENANT + name, request.request_id)
            if receipt is None and isinstance(request, SetTenant) and name not in self._tenants:
                raise Conflict(f"the change was made, and {name} has been removed since")
            changes = {} if receipt is None else await self._changes_for(request)
            if changes and tentative:
                changes |= self._note_of(changes)
            changes |= receipt or {}
            if not CALLER_WAITS.get()():
                raise Unavailable("the request's sender has left")
            # The change must outrank the file's token, even one from a clock that is ahead.
            at = max(self._ctx.wall(), self._tenants.get(name, TenantConfig()).token_made_at + 1e-3)
            if not changes or await membership.change_settings(changes, at, guard):
                return TenantList([self._view(name)] if name in self._tenants else [])

    def settings_of(self, name: str) -> dict[str, TableEntry]:
        """Return a tenant's entries, with the notes that say which of them stand."""
        entries = self._membership.settings.entries
        prefixes = (f"{TENANT}{name}/", f"{TENANT}{RESTORE}/", TENTATIVE)
        return {key: entry for key, entry in entries.items() if key.startswith(prefixes)}

    def _note_of(self, changes: dict[str, bytes | None]) -> dict[str, bytes]:
        entries, relied_on = self._membership.settings.entries, {}
        if caller := CREDENTIAL.get():
            for field, value in (("token_sha256", caller.digest), ("operator", True)):
                key = f"{TENANT}{caller.tenant}/{field}"
                relied_on[key] = replace(entries.get(key, ABSENT), value=stored.encode(value))
        replaced = {key: entries.get(key, ABSENT) for key in changes}
        note = TentativeChange(relied_on, replaced, changes)
        return {TENTATIVE + self._ctx.rng.randbytes(12).hex(): stored.encode(note)}

    async def _changes_for(
        self, request: SetTenant | RemoveTenant | EnableToken
    ) -> dict[str, bytes | None]:
        if isinstance(request, EnableToken):
            return self._enabling(request.name)
        changes = await self._settings_for(request)
        if self._ends_restore_token(request):
            changes[RESTORE_TOKEN] = None
        return changes

    def _enabling(self, name: str) -> dict[str, bytes | None]:
        if name and name not in self._tenants:
            raise NotFound(f"there is no tenant {name!r}")
        if (hold := self._tenants.hold) is None:
            return {}
        if not name:
            return {HOLD: None}
        mark = hold.mark_of(self._tenants[name].token_sha256)
        return {f"{TENANT}{name}/{ENABLED}": stored.encode(mark)}

    def _ends_restore_token(self, request: SetTenant | RemoveTenant) -> bool:
        if not ((printed := self._tenants.restore_token) and printed.tenant == request.name):
            return False
        if isinstance(request, RemoveTenant):
            return True
        return request.change.token_sha256 is not UNSET or request.change.operator is False

    async def _settings_for(self, request: SetTenant | RemoveTenant) -> dict[str, bytes | None]:
        name, prefix = request.name, f"{TENANT}{request.name}/"
        if isinstance(request, SetTenant):
            fields = to_builtins(request.change)
            await self._check(request, replace(self._tenants.get(name) or TenantConfig(), **fields))
            if not fields and name not in self._tenants:
                fields = {"": None}
            # A promotion is never written again, since another cell may have undone it.
            is_operator = self._tenants.get(name, TenantConfig()).operator
            if fields.get("token_sha256") and not (
                is_operator or name in self._ctx.cluster.tenants
            ):
                # A table that the file gains later must not make this token an operator's.
                fields.setdefault("operator", False)
            if (hold := self._tenants.hold) and fields.get("token_sha256"):
                fields[ENABLED] = hold.mark_of(fields["token_sha256"])
            return {prefix + field: stored.encode(value) for field, value in fields.items()}
        if name in self._ctx.cluster.tenants:
            raise Conflict(
                f"{name} is in the cluster's file. Revoke its token now, or delete its table, "
                "restart the nodes and remove it then"
            )
        if (tenant := self._tenants.get(name)) is None:
            return {}
        await self._check(request, TenantConfig())
        gone = dict.fromkeys(
            prefix + field for field in standing(self._membership.settings.entries, prefix)
        )
        if tenant.private_cache:
            gone[REMOVED_PRIVATE + name] = stored.encode(True)
        return gone

    async def _check(self, request: SetTenant | RemoveTenant, after: TenantConfig) -> None:
        name = request.name
        tenants, before = self._tenants, self._tenants.get(name)
        if before is None and len(tenants) == 1:
            await self._check_servers()
            await self._ctx.vetting.second_tenant()
        if before is None and len(tenants) - len(self._ctx.cluster.tenants) >= TENANTS_MAX:
            raise TooLarge(f"at most {TENANTS_MAX:,} tenants can be added to those of the file")
        if after.token_sha256 and not tenants.has_tokens:
            raise Conflict(
                "this cluster is open to every user of its machine. Its first token needs a "
                "restart: run `stoker token CONFIG NAME --operator`"
            )
        if (tenants.by_digest | tenants.disabled).get(after.token_sha256, name) != name:
            raise Conflict("another tenant has that token")
        operators = {it for digest, it in tenants.by_digest.items() if tenants.is_operator(digest)}
        if operators == {name} and not self._still_operates(request, after):
            raise Conflict(f"{name} is the only operator with a token, so add another first")

    def _still_operates(self, request: SetTenant | RemoveTenant, after: TenantConfig) -> bool:
        printed = self._tenants.restore_token
        if printed and printed.tenant == request.name and not self._ends_restore_token(request):
            return True
        return after.operator and bool(after.token_sha256)

    def _view(self, name: str) -> TenantView:
        it = self._tenants[name]
        return TenantView(
            name, bool(it.token_sha256), it.operator, it.private_cache, it.weight,
            it.tokens_per_day, it.tokens_per_month, it.token_sha256 in self._tenants.disabled,
        )  # fmt: skip
