"""The slowest sessions fill one page at most."""

import asyncio

from click.testing import CliRunner

from stoker.cli.sessions import list_sessions
from stoker.client import AsyncClient
from tests.api.rig import running


async def test_a_full_page_of_the_slowest_says_so(monkeypatch):
    for module in ("api.checks", "client.asynchronous"):
        monkeypatch.setattr(f"stoker.{module}.PAGE_SESSIONS_MAX", 2)
    async with running() as rig, AsyncClient(rig.url) as client:
        for _ in range(3):
            await client.open("echo")
        words = ["--slowest", "--limit", "0", "--url", rig.url]
        result = await asyncio.to_thread(CliRunner().invoke, list_sessions, words)
    assert "These are the slowest 2." in result.output
