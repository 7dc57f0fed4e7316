"""The port that a supervisor shares with its blob server."""

import asyncio
import socket

import uvloop

from stoker.cluster.configuration.layout import free_port
from stoker.ledger.supervisor.port import sharing


def test_a_connection_that_arrives_as_the_port_closes_is_never_left_half_closed():
    class Noting(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)

    async def close_after(turns):
        with socket.socket() as client:
            async with sharing(f"127.0.0.1:{(port := free_port())}", None, Noting, print):
                client.connect(("127.0.0.1", port))
                client.sendall(b"GET")
                for _ in range(turns):
                    await asyncio.sleep(0)
            await asyncio.sleep(0.01)
            for transport in transports:
                if not transport.is_closing():  # As aiohttp does.
                    transport.write(b"answer")
                    transport.close()

    transports = []
    for turns in range(20):
        uvloop.run(close_after(turns))
    assert transports
