"""How supervisors tell each other of their logs. Nothing can be changed through this port."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

import aiohttp
import msgspec
from aiohttp import web

from stoker.config import LedgerConfig, LedgerMember, TlsConfig, split_address
from stoker.errors import ConfigError
from stoker.ledger.supervisor.admission import Report
from stoker.ledger.supervisor.member import url
from stoker.ledger.vetting import same_ledger
from stoker.net.tls import client_context, server_context

_PATH = "/v1/report"


@contextlib.asynccontextmanager
async def serving(
    member: LedgerMember, tls: TlsConfig | None, report: Callable[[], Report | None]
) -> AsyncIterator[None]:
    async def answer(_: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(report()))

    app = web.Application()
    app.router.add_get(_PATH, answer)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        context = server_context(tls) if tls else None
        try:
            await web.TCPSite(
                runner, *split_address(member.supervisor), ssl_context=context
            ).start()
        except OSError as error:
            raise ConfigError(f"{member.name} cannot listen: {error.strerror}") from None
        yield
    finally:
        await runner.cleanup()


async def gather(
    ledger: LedgerConfig,
    tls: TlsConfig | None,
    on_stranger: Callable[[LedgerMember], None] = lambda member: None,
) -> dict[str, Report | None]:
    """Every member's report, or None where none came from this ledger's supervisor."""
    peers = [member.peer for member in ledger.members]
    context = client_context(tls) if tls else True

    async def ask(member: LedgerMember) -> Report | None:
        try:
            async with http.get(url(member.supervisor, tls) + _PATH, ssl=context) as response:
                report = msgspec.json.decode(await response.read(), type=Report)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            return None
        if report.peers and not same_ledger(report.peers, peers):
            on_stranger(member)
            return None
        return report

    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=2)) as http:
        reports = await asyncio.gather(*map(ask, ledger.members))
    return {member.name: report for member, report in zip(ledger.members, reports, strict=True)}
