"""The routes for usage, tenants and model servers. Importing this adds them to `ROUTES`."""

from typing import TypeVar

from aiohttp import web

from stoker.api import queries
from stoker.api.access import ACCESS, CALLER
from stoker.api.checks import check_name, check_unambiguous, decode_body
from stoker.api.exchange import read_body, reply
from stoker.api.files import ROUTES
from stoker.api.grants import Grant, UserToken
from stoker.api.routes import _ask_once, _operate, _route, _survey
from stoker.config import InstanceConfig
from stoker.errors import TooLarge
from stoker.protocol import operations as op

__all__ = ["ROUTES"]

SETTINGS_BYTES_MAX = 4096

T = TypeVar("T")


async def _settings(request: web.Request, kind: type[T]) -> T:
    if len(body := await read_body(request)) > SETTINGS_BYTES_MAX:
        raise TooLarge(f"this request's body may have {SETTINGS_BYTES_MAX} bytes")
    settings = decode_body(body, kind)
    check_unambiguous("the request's body", body)
    return settings


def _tenant(request: web.Request) -> str:
    return check_name("tenant", request.match_info["name"])


@_route("GET /v1/usage", queries.OfUsage, op.UsageReport)
async def get_usage(request: web.Request, query: queries.OfUsage) -> web.StreamResponse:
    """Get the steps, tokens and seconds that each tenant has used of each pool."""
    tenant = request[CALLER].scope(query.tenant)
    return await _survey(request, op.ReadUsage(tenant, query.since, query.until, query.by_day))


@_route("GET /v1/tenants", queries.Query, op.TenantList, for_operators=True)
async def list_tenants(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """List the tenants and their settings."""
    return await _ask_once(request, op.ReadTenants())


@_route("PATCH /v1/tenants/{name}", queries.Query, op.TenantList, op.TenantChange, True)
async def set_tenant(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Add a tenant, or change the settings that are given."""
    change = await _settings(request, op.TenantChange)
    return await _operate(request, op.SetTenant(_tenant(request), change))


@_route("DELETE /v1/tenants/{name}", queries.Query, op.TenantList, for_operators=True)
async def remove_tenant(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Forget a tenant's token and settings. Its sessions and its usage stay."""
    return await _operate(request, op.RemoveTenant(_tenant(request)))


@_route("POST /v1/tokens/enable", queries.Scoped, op.TenantList, for_operators=True)
async def enable_tokens(request: web.Request, query: queries.Scoped) -> web.StreamResponse:
    """Accept again the tokens that a restore has disabled: one tenant's, or else all."""
    return await _operate(request, op.EnableToken(request[CALLER].scope(query.tenant) or ""))


@_route("POST /v1/user-tokens", queries.Query, UserToken, Grant)
async def mint_user_token(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Make a short-lived token for one session or group of the caller's own tenant."""
    (grant := await _settings(request, Grant)).check()
    return await reply(request, request.app[ACCESS].mint(grant))


@_route("GET /v1/servers", queries.Query, op.ServerList, for_operators=True)
async def list_servers(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """List the model servers that were added while the cluster ran, with their instances."""
    return await _ask_once(request, op.ReadServers())


@_route("POST /v1/servers", queries.Query, op.ServerList, InstanceConfig, for_operators=True)
async def add_server(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Add a model server, or replace the added one of that name.
    A `url` like dns+http://vllm:8000 stands for a server at each address of that name."""
    return await _operate(request, op.AddServer(await _settings(request, InstanceConfig)))


@_route("DELETE /v1/servers/{name}", queries.Query, op.ServerList, for_operators=True)
async def remove_server(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Give an added server no more work. It leaves the list once it has finished what it has."""
    return await _operate(request, op.RemoveServer(request.match_info["name"]))
