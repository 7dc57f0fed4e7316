"""How a node's new process finds the running one, and how that one is found.

A node of instances listens on a local socket. It leaves a secret in its own folder, which tools
cannot see if the node's files are hidden from them. See journal/replacing-a-node.md.
"""

import asyncio
import logging
import os
import secrets
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from stoker.config import ClusterConfig, NodeConfig
from stoker.context import NodeContext
from stoker.control.node import InstanceNode
from stoker.control.replacing.line import Line, peer_of
from stoker.errors import ConfigError
from stoker.net.link import PROTOCOL_VERSION
from stoker.net.tcp import TcpEndpoint
from stoker.protocol.succession import Ready, Refusal, Welcome

_NOTE = "process"
_WELCOME_S, _POLL_S = 10.0, 0.05
_STOPPING = Refusal("it is stopping")

log = logging.getLogger(__name__)


class Running(NamedTuple):
    """The process that is to be replaced."""

    line: Line
    welcome: Welcome


class _Note(NamedTuple):
    """It is in the node's folder. Any process may see the socket's name, but not the secret."""

    pid: int
    socket: str
    secret: str


def _read_note(config: ClusterConfig, name: str) -> _Note | None:
    try:
        return msgspec.json.decode(Path(config.data, name, _NOTE).read_bytes(), type=_Note)
    except (FileNotFoundError, msgspec.DecodeError):
        return None
    except OSError as error:
        raise ConfigError(f"cannot find the running {name}: {error}") from None


def _connect(config: ClusterConfig, name: str) -> socket.socket | None:
    if (note := _read_note(config, name)) is None:
        return None
    sock = socket.socket(socket.AF_UNIX)
    with suppress(OSError):
        sock.connect(f"\0{note.socket}")
        if peer_of(sock)[0] == note.pid:  # Or that has ended, and another has taken its name.
            sock.sendall(note.secret.encode())
            return sock
    sock.close()
    return None


def serving_pid(config: ClusterConfig, name: str) -> int | None:
    """The last process on this machine to have had the node's address."""
    return note.pid if (note := _read_note(config, name)) else None


def check_replaceable(config: ClusterConfig, name: str) -> None:
    members = [member.name for ledger in config.ledgers for member in ledger.members]
    if name not in members and all(node.name != name for node in config.nodes):
        raise ConfigError(
            f"the cluster's file has no node called {name}. To replace a node that has joined, "
            "give its --join options again"
        )
    if not any(node.name == name and node.role == "instances" for node in config.nodes):
        raise ConfigError(
            f"{name} is not a node with sandboxes or model servers, so it cannot be replaced in "
            "place. Stop it and start it again"
        )


async def find_running(config: ClusterConfig, node: NodeConfig) -> Running | None:
    """Raises `ConfigError` if one runs, and this process cannot take its place."""
    if (sock := _connect(config, node.name)) is None:
        log.info("%s is not running here, so it starts as usual", node.name)
        return None
    await (line := Line(sock)).open()
    welcome = None
    with suppress(TimeoutError):
        welcome = await asyncio.wait_for(line.next(), _WELCOME_S)
    if type(welcome) is not Welcome:
        why = welcome.reason if type(welcome) is Refusal else "it does not answer"
    elif welcome.protocol != PROTOCOL_VERSION:
        why = "its release speaks another protocol. Stop it, and start it again"
    elif (welcome.address, welcome.grace_s) != (node.address, config.lease_grace_s):
        why = "its address or lease_grace_s has changed. Stop it, and start it again"
    else:
        return Running(line, welcome)
    line.close()
    raise ConfigError(f"the running {node.name} cannot be replaced: {why}")


@contextmanager
def _listening(config: ClusterConfig, name: str, secret: str) -> Iterator[socket.socket | None]:
    """The socket has no file, which would stop a copy of the node's folder."""
    note = _Note(os.getpid(), f"stoker-{secrets.token_hex(8)}", secret)
    with socket.socket(socket.AF_UNIX) as sock:
        try:
            sock.bind(f"\0{note.socket}")
            sock.listen()
            sock.setblocking(False)
            (folder := Path(config.data, name)).mkdir(parents=True, exist_ok=True)
            with open(folder / _NOTE, "wb", opener=partial(os.open, mode=0o600)) as file:
                file.write(msgspec.json.encode(note))
        except OSError as error:
            log.warning("%s cannot be replaced in place: %s", name, error)
            yield None
        else:
            yield sock


async def _admit(sock: socket.socket, secret: str) -> Line | None:
    """Only a process that can read the node's folder may be its successor."""
    is_known = False
    try:
        with suppress(OSError):
            async with asyncio.timeout(_WELCOME_S):
                said = await asyncio.get_running_loop().sock_recv(sock, len(secret))
            is_known = secrets.compare_digest(said, secret.encode())
    finally:
        if not is_known:
            sock.close()
    if not is_known:
        return None
    await (line := Line(sock)).open()
    return line


def _tell_service_manager() -> None:
    """Under systemd, make this the service's main process, so that the old one may end."""
    if address := os.environ.get("NOTIFY_SOCKET"):
        with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sock:
            place = "\0" + address[1:] if address.startswith("@") else address
            sock.sendto(f"MAINPID={os.getpid()}".encode(), place)


def replace_in_background(config: ClusterConfig, name: str) -> None:
    """Run this same command without `--detach`, and return once that has taken over."""
    words = [word for word in sys.orig_argv[1:] if word != "--detach"]
    process = subprocess.Popen([sys.executable, *words], stdin=subprocess.DEVNULL, process_group=0)
    while serving_pid(config, name) != process.pid:
        if process.poll() is not None:
            raise ConfigError(f"{name} has not been replaced: its new process has ended")
        time.sleep(_POLL_S)


async def serve_until_replaced(
    ctx: NodeContext, node: InstanceNode, serve_http: Callable[[], Coroutine[None, None, None]]
) -> None:
    """Once the node has its address, serve its HTTP port and wait for a successor. Returns when
    that has taken over, and this process has nothing left to finish."""
    endpoint = ctx.endpoint
    assert isinstance(endpoint, TcpEndpoint)
    await node.listens.wait()
    if ctx.process:
        _tell_service_manager()
    async with asyncio.TaskGroup() as tasks:
        http = tasks.create_task(serve_http())
        line = await _await_successor(ctx, node, endpoint.cluster)
        http.cancel()
    with closing(line):
        if not node.may_be_replaced:
            line.send(_STOPPING)
            line.flush()
            await asyncio.Event().wait()
        endpoint.give_up_address(node.hand_over(line))
        log.info("replaced by a new process, so it ends once its running calls have")
        await node.relay.finish(line)


async def _await_successor(ctx: NodeContext, node: InstanceNode, cluster: str) -> Line:
    """Any number may try. The first that is ready is chosen."""
    loop, secret = asyncio.get_running_loop(), secrets.token_hex(16)
    chosen: asyncio.Future[Line] = loop.create_future()

    async def greet(sock: socket.socket) -> None:
        if (line := await _admit(sock, secret)) is None:
            return
        place = ctx.incarnation, ctx.node.address, cluster
        welcome = Welcome(PROTOCOL_VERSION, *place, ctx.cluster.lease_grace_s, node.serving)
        try:
            line.send(welcome if node.may_be_replaced else _STOPPING)
            if type(await line.next()) is Ready and not chosen.done():
                chosen.set_result(line)
        finally:
            if not (chosen.done() and not chosen.cancelled() and chosen.result() is line):
                line.close()

    greeting: set[asyncio.Task[None]] = set()

    async def accept_all() -> None:
        with _listening(ctx.cluster, ctx.node.name, secret) as listener:
            while listener is not None:
                try:
                    sock, _ = await loop.sock_accept(listener)
                except OSError:  # Such as a lack of file descriptors.
                    await asyncio.sleep(1)
                else:
                    greeting.add(task := asyncio.create_task(greet(sock)))
                    task.add_done_callback(greeting.discard)

    greeting.add(asyncio.create_task(accept_all()))
    try:
        return await chosen
    finally:
        for task in (tasks := [*greeting]):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
