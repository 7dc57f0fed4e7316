"""A name's later addresses are tried, whatever becomes of the first."""

import asyncio
import socket
from contextlib import closing, suppress

import pytest
from yarl import URL

from stoker.engines.http import HttpClient
from stoker.net import names
from tests.engines.mock import mocked


def resolve(monkeypatch, *addresses):
    def getaddrinfo(host, *args, real=socket.getaddrinfo, **options):
        found = addresses if host == "two.test" else [host]
        return [each for address in found for each in real(address, *args, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)


async def test_a_model_server_is_reached_past_silent_and_refusing_addresses(monkeypatch):
    resolve(monkeypatch, "127.0.0.2", "127.0.0.3", "127.0.0.1")
    async with mocked() as mock:
        url = URL(mock.url).with_host("two.test")
        # A listener whose queue is full drops new connections in silence.
        with (
            socket.create_server(("127.0.0.2", url.port), backlog=0),
            socket.create_connection(("127.0.0.2", url.port)),
            closing(HttpClient(url, "", 4)) as client,
        ):
            assert (await client.request(b"health")).status == 200


async def test_the_winner_goes_first_next_time_and_a_late_connection_is_closed(monkeypatch, until):
    async def open(address):
        tried.append(address)
        if address == "127.0.0.2":
            with suppress(asyncio.CancelledError):  # It has connected at that very moment.
                await asyncio.Event().wait()
        return address

    resolve(monkeypatch, "127.0.0.2", "127.0.0.1")
    name, tried, closed = names.HostName("two.test"), [], []
    assert await name.connect(open, closed.append) == "127.0.0.1"
    monkeypatch.setattr(names, "HEAD_START_S", 600)
    assert await name.connect(open, closed.append) == "127.0.0.1"
    await until(lambda: closed == ["127.0.0.2"])
    assert tried == ["127.0.0.2", "127.0.0.1", "127.0.0.1"]


async def test_the_last_failure_is_raised_if_no_address_connects(monkeypatch):
    async def open(address):
        raise ConnectionRefusedError(address)

    resolve(monkeypatch, "127.0.0.2", "127.0.0.1")
    with pytest.raises(ConnectionRefusedError, match=r"127\.0\.0\.1"):
        await names.HostName("two.test").connect(open, print)


async def test_a_name_is_looked_up_again_only_after_a_while_or_a_failure(monkeypatch):
    asked, begin, name = [], names.begin_look_up, names.HostName("localhost")
    monkeypatch.setattr(names, "begin_look_up", lambda host: asked.append(host) or begin(host))
    monkeypatch.setattr(names, "FRESH_S", 3600)

    async def refuse(address):
        raise ConnectionRefusedError

    for _ in range(3):
        await name.connect(lambda address: asyncio.sleep(0), bool)
    assert len(asked) == 1
    with pytest.raises(ConnectionRefusedError):
        await name.connect(refuse, bool)
    monkeypatch.setattr(names, "FRESH_S", 0)
    for _ in range(2):
        await name.connect(lambda address: asyncio.sleep(0), bool)
    assert len(asked) == 3
