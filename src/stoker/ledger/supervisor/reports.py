"""How supervisors tell each other and their clients of their members."""

import asyncio
import contextlib
import errno
import ssl
from collections.abc import AsyncIterator, Callable
from urllib.parse import quote

import aiohttp
import msgspec
from aiohttp import web

from stoker.config import LedgerConfig, LedgerMember, TlsConfig
from stoker.errors import ConfigError
from stoker.ledger.supervisor.admission import SupervisorReport
from stoker.ledger.supervisor.member import url
from stoker.ledger.supervisor.port import HandOver, sharing
from stoker.ledger.tls import member_context
from stoker.ledger.vetting import same_ledger
from stoker.net.tls import server_context

EVERYONE = ""
"""Stands in place of the name of a token's member."""
NO_ANSWER = (aiohttp.ClientError, TimeoutError, msgspec.DecodeError)
_PATH = "/v1/report"
_CHECK_PATH = "/v1/check"
_TOKENS_PATH = "/v1/tokens/"
_OBJECTIONS_PATH = "/v1/objections/"
_KEPT = b"kept"


class _Paused(msgspec.Struct):
    """An earlier release would take the report itself for a stop. This it takes for no answer."""

    report: SupervisorReport


@contextlib.asynccontextmanager
async def serving(
    member: LedgerMember,
    tls: TlsConfig | None,
    report: Callable[[], SupervisorReport | None],
    check_soon: Callable[[], None],
    tokens: Callable[[], dict[str, bytes] | None],
    hand_over: HandOver = lambda kind, accepted: None,
    on_objection: Callable[[str], None] = lambda name: None,
) -> AsyncIterator[None]:
    """`tokens` gives the place for other members' tokens, or None while it can be no witness."""

    async def keep(request: web.Request) -> web.Response:
        token = request.query.get("token", "").encode()
        if (kept := tokens()) is None or request.match_info["name"] not in kept:
            return web.Response(status=503)
        kept[request.match_info["name"]] = token
        return web.Response(body=_KEPT)

    async def hand_back(request: web.Request) -> web.Response:
        kept, name = tokens() or {}, request.match_info["name"]
        token = kept.get(name, b"")
        kept.update({member: b"" for member in kept if name in (member, EVERYONE)})
        return web.Response(body=token)

    async def check(_: web.Request) -> web.Response:
        check_soon()
        return web.Response()

    async def hear_objection(request: web.Request) -> web.Response:
        on_objection(request.match_info["name"])
        return web.Response()

    async def answer(_: web.Request) -> web.Response:
        said = report()
        body = _Paused(said) if said and said.paused else said
        return web.json_response(body=msgspec.json.encode(body))

    app = web.Application()
    app.router.add_get(_PATH, answer)
    app.router.add_put(_CHECK_PATH, check)  # A web page cannot send a PUT unasked.
    app.router.add_put(_OBJECTIONS_PATH + "{name}", hear_objection)
    app.router.add_put(_TOKENS_PATH + "{name}", keep)
    app.router.add_delete(_TOKENS_PATH + "{name:.*}", hand_back)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(runner.cleanup)
        assert runner.server is not None
        context = server_context(tls) if tls else None
        port = sharing(member.supervisor, context, runner.server, hand_over)
        try:
            await stack.enter_async_context(port)
        except OSError as error:
            raise ConfigError(f"{member.name} cannot listen: {error.strerror}") from None
        yield


async def gather(
    ledger: LedgerConfig,
    tls: TlsConfig | None,
    on_stranger: Callable[[LedgerMember], None] = lambda member: None,
) -> dict[str, SupervisorReport | None]:
    """Every member's report, or None where none came from this ledger's supervisor."""
    peers = [member.peer for member in ledger.members]

    async def ask(member: LedgerMember) -> SupervisorReport | None:
        try:
            report = await _report_of(member, tls, 2.0)
        except NO_ANSWER:
            return None
        if report.peers and not same_ledger(report.peers, peers):
            on_stranger(member)
            return None
        return report

    reports = await asyncio.gather(*map(ask, ledger.members))
    return {member.name: report for member, report in zip(ledger.members, reports, strict=True)}


async def is_checked(member: LedgerMember, tls: TlsConfig | None, timeout_s: float) -> bool:
    """Ask once connected to the member's etcd, so that the answer is about that process."""
    try:
        return not (await _report_of(member, tls, timeout_s)).unchecked
    except NO_ANSWER as error:
        # A supervisor takes its etcd with it, so this etcd never had one.
        return isinstance(error, OSError) and error.errno == errno.ECONNREFUSED


async def ask_to_check(ledger: LedgerConfig, tls: TlsConfig | None) -> None:
    """Have every supervisor that answers compare its member's data with the others'."""
    asked = (fetch(each.supervisor, _CHECK_PATH, tls, method="PUT") for each in ledger.members)
    await asyncio.gather(*asked, return_exceptions=True)


async def object_to_rescue(rescuer: LedgerMember, tls: TlsConfig | None, name: str) -> None:
    """Tell a member that was started alone that the ledger was still committing at `name`."""
    with contextlib.suppress(*NO_ANSWER):
        await fetch(rescuer.supervisor, _OBJECTIONS_PATH + quote(name, safe=""), tls, method="PUT")


async def etcd_listens(peer: str, tls: TlsConfig | None, timeout_s: float = 2.0) -> bool:
    """Whether an etcd answers its peers, which it does even while it has no majority."""
    with contextlib.suppress(*NO_ANSWER):
        await fetch(peer, "/version", tls, timeout_s)
        return True
    return False


async def leave_token(witness: LedgerMember, tls: TlsConfig | None, name: str, token: str) -> bool:
    path = f"{_TOKENS_PATH}{quote(name, safe='')}?token={token}"
    with contextlib.suppress(*NO_ANSWER):
        return await fetch(witness.supervisor, path, tls, 1.0, "PUT") == _KEPT
    return False


async def take_token(witness: LedgerMember, tls: TlsConfig | None, name: str) -> str | None:
    """None if it does not answer. After any answer it keeps no token of this member's."""
    path = _TOKENS_PATH + quote(name, safe="")
    with contextlib.suppress(*NO_ANSWER):
        return (await fetch(witness.supervisor, path, tls, method="DELETE")).decode("latin-1")
    return None


async def _report_of(
    member: LedgerMember, tls: TlsConfig | None, timeout_s: float
) -> SupervisorReport:
    body = await fetch(member.supervisor, _PATH, tls, timeout_s)
    try:
        return msgspec.json.decode(body, type=SupervisorReport)
    except msgspec.ValidationError:
        return msgspec.json.decode(body, type=_Paused).report


async def fetch(
    address: str, path: str, tls: TlsConfig | None, timeout_s: float = 2.0, method: str = "GET"
) -> bytes:
    """The body of the answer, whatever its status. Raises one of `NO_ANSWER`."""
    async with (
        aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=timeout_s)) as http,
        http.request(method, url(address, tls) + path, ssl=_context(tls)) as response,
    ):
        return await response.read()


def _context(tls: TlsConfig | None) -> ssl.SSLContext | bool:
    return member_context(tls) if tls else True
