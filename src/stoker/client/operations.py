"""The client's requests about usage, tenants and model servers."""

import hashlib
import logging
import secrets
from collections.abc import Sequence
from datetime import date
from typing import Any, TypeVar

import msgspec
from msgspec import UNSET, UnsetType

from stoker.api.bodies import Body
from stoker.api.checks import check_name
from stoker.client.errors import TokenInDoubt
from stoker.client.failover import Doubt, doubting
from stoker.config import InstanceConfig
from stoker.errors import BadRequest, StokerError
from stoker.protocol import operations as op
from stoker.protocol.requests import Request

log = logging.getLogger("stoker.client")

B = TypeVar("B", bound=Body)
T = TypeVar("T")


def new_token() -> tuple[str, str]:
    """A bearer token, and the digest that a cluster keeps of it."""
    token = "stk_" + secrets.token_urlsafe(32)
    return token, hashlib.sha256(token.encode()).hexdigest()


def _checked(fields: dict[str, Any], kind: type[T]) -> T:
    try:
        return msgspec.convert({k: v for k, v in fields.items() if v is not UNSET}, kind)
    except msgspec.ValidationError as error:
        raise BadRequest(str(error)) from None


class OperatorMethods:
    """A part of `AsyncClient`. All but `usage` need an operator's token."""

    async def _ask(self, request: Request, kind: type[B], doubt: Doubt | None = None) -> B:
        raise NotImplementedError

    async def _is_accepted(self, token: str) -> bool:
        raise NotImplementedError

    def _tenant_or(self, tenant: str | None) -> str | None:
        raise NotImplementedError

    async def usage(
        self,
        *,
        tenant: str | None = None,
        since: date | str | None = None,
        until: date | str | None = None,
        by_day: bool = False,
    ) -> op.UsageReport:
        """What each tenant has used of each pool. Days are in UTC, and both ends count.
        `until` is today by default, and `since` the first day of its month."""
        days = _checked({"since": since, "until": until}, dict[str, date | None])
        request = op.ReadUsage(self._tenant_or(tenant), days["since"], days["until"], by_day)
        return await self._ask(request, op.UsageReport)

    async def tenants(self) -> Sequence[op.TenantView]:
        return (await self._ask(op.ReadTenants(), op.TenantList)).tenants

    async def set_tenant(
        self,
        name: str,
        *,
        weight: float | UnsetType = UNSET,
        tokens_per_day: int | UnsetType | None = UNSET,
        tokens_per_month: int | UnsetType | None = UNSET,
        private_cache: bool | UnsetType = UNSET,
        operator: bool | UnsetType = UNSET,
        token_sha256: str | UnsetType = UNSET,
    ) -> op.TenantView:
        """Add a tenant, or change the settings that are given. None lifts a budget."""
        fields = {
            "weight": weight, "tokens_per_day": tokens_per_day, "operator": operator,
            "tokens_per_month": tokens_per_month, "private_cache": private_cache,
            "token_sha256": token_sha256,
        }  # fmt: skip
        request = op.SetTenant(check_name("tenant", name), _checked(fields, op.TenantChange))
        return (await self._change_tenant(request)).tenants[0]

    async def _change_tenant(self, request: Request) -> op.TenantList:
        with doubting(doubt := Doubt(), "The change may have landed"):
            return await self._ask(request, op.TenantList, doubt)

    async def issue_token(self, name: str) -> str:
        """Give a tenant a new bearer token, which ends its old one. Only a digest is sent.

        If it cannot learn whether that was done, it raises `TokenInDoubt`, which holds the token.
        """
        token, digest = new_token()
        request = op.SetTenant(check_name("tenant", name), op.TenantChange(token_sha256=digest))
        sent = Doubt()
        try:
            await self._ask(request, op.TenantList, sent)
        except StokerError as error:
            if not sent.unanswered:
                raise
            if not await self._is_accepted(token):
                doubt = TokenInDoubt(f"{error}. Keep the new token until you know which one works")
                doubt.token = token
                raise doubt from error
            log.warning("the new token works, but the request ended with: %s", error)
        return token

    async def revoke_token(self, name: str) -> None:
        await self.set_tenant(name, token_sha256="")

    async def enable_tokens(self, name: str | None = None) -> None:
        """Accept again the tokens that a restore has disabled: one tenant's, or else all."""
        await self._change_tenant(
            op.EnableToken("" if name is None else check_name("tenant", name))
        )

    async def remove_tenant(self, name: str) -> None:
        """Forget its token and settings. Its sessions and its usage stay."""
        await self._change_tenant(op.RemoveTenant(check_name("tenant", name)))

    async def servers(self) -> Sequence[op.ServerView]:
        """The model servers that were added while the cluster ran."""
        return (await self._ask(op.ReadServers(), op.ServerList)).servers

    async def add_server(self, /, name: str, pool: str, url: str, **settings: Any) -> op.ServerView:
        """`settings` are those of an instance in the cluster's file, such as `slots` or `engine`.
        A `url` like `dns+http://vllm:8000` stands for a server at each address of that name."""
        fields = {"name": check_name("server's name", name), "pool": pool, "url": url}
        request = op.AddServer(_checked(fields | settings, InstanceConfig))
        return (await self._ask(request, op.ServerList)).servers[0]

    async def remove_server(self, name: str) -> op.ServerView:
        """It gets no more work, and leaves `servers` once it has finished what it has."""
        request = op.RemoveServer(check_name("server's name", name))
        return (await self._ask(request, op.ServerList)).servers[0]
