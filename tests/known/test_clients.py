"""Open bugs of the client."""

import asyncio
import socket
from contextlib import suppress

import aiohttp
import pytest

from stoker.client import AsyncClient
from stoker.config import split_address
from stoker.errors import Conflict, Refused, StokerError
from stoker.protocol import requests as rq
from tests.api.rig import Meddling, running
from tests.workflow.test_clients_records import Approve, Elsewhere


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a host does not remember a refusal, so a copy that a proxy made can pass later",
)
async def test_a_refused_open_stays_refused_when_a_proxy_has_kept_a_copy():
    async def keep_a_copy(request, ask):
        if isinstance(request, rq.Open):
            kept.append(request)
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr("stoker.host.serving.door.Door.admit", refuse)
                return await ask(request)
        return await ask(request)

    def refuse(*_):
        raise Refused("full")

    kept = []
    async with running() as rig, AsyncClient(Meddling(rig.host, keep_a_copy)) as client:
        with pytest.raises(Refused):
            await client.open("same", id="s", wait=False)
        with suppress(StokerError):
            await rig.host.ask(kept[0])
        assert not await client.list()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a cursor does not say which session it is of"
)
async def test_a_resumed_stream_stays_with_its_session(monkeypatch):
    async with running() as rig, AsyncClient(rig.host) as client, aiohttp.ClientSession() as http:
        await (await client.open("same", id="s")).delete()
        await client.open("count", {"to": 3}, id="s")
        url = f"{await rig.front(rig.host)}/v1/sessions/s/stream"
        async with http.get(url, headers={"Last-Event-ID": "1"}) as response:
            assert response.status == 404


@pytest.mark.xfail(strict=True, raises=Conflict, reason="a digest covers the names of classes")
async def test_a_message_can_be_repeated_after_its_class_has_moved():
    async with running() as rig, AsyncClient(rig.url) as own:
        echo = await own.open("echo")
        await echo.send(Approve(order=7), id="1")
        await echo.send(Elsewhere(order=7), id="1")


@pytest.mark.xfail(
    strict=True, raises=ConnectionError, reason="a host reads no further, so the sender is reset"
)
async def test_a_client_that_is_still_sending_its_headers_hears_that_they_are_too_large():
    async with running() as rig:
        with socket.socket() as client:
            loop, lines = asyncio.get_running_loop(), b"X: %b\r\n" % (b"x" * 8000) * 8000
            client.setblocking(False)
            await loop.sock_connect(client, split_address(rig.url.removeprefix("http://")))
            await loop.sock_sendall(client, b"GET /health HTTP/1.1\r\n%b\r\n" % lines)
            assert b" 431 " in await loop.sock_recv(client, 4096)
