"""How a node's new process finds the running one, and how that one is found.

A node of instances listens on a socket in its own folder, which tools cannot see if the node's
files are hidden from them. See journal/replacing-a-node.md.
"""

import asyncio
import logging
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from stoker.config import ClusterConfig, NodeConfig
from stoker.context import NodeContext
from stoker.control.node import InstanceNode
from stoker.control.replacing.line import Line, peer_of
from stoker.errors import ConfigError
from stoker.net.link import PROTOCOL_VERSION
from stoker.net.tcp import TcpEndpoint
from stoker.protocol.succession import Ready, Refusal, Welcome

_SOCKET = "replace.sock"
_WELCOME_S, _POLL_S = 10.0, 0.05
_STOPPING = Refusal("it is stopping")

log = logging.getLogger(__name__)


class Running(NamedTuple):
    """The process that is to be replaced."""

    line: Line
    welcome: Welcome


@contextmanager
def _address(config: ClusterConfig, name: str) -> Iterator[str]:
    """A socket's path may have only about 100 bytes, so this one goes through its open folder."""
    folder = os.open(Path(config.data, name), os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{folder}/{_SOCKET}"
    finally:
        os.close(folder)


def _connect(config: ClusterConfig, name: str) -> socket.socket | None:
    sock = socket.socket(socket.AF_UNIX)
    try:
        with _address(config, name) as address:
            sock.connect(address)
    except (FileNotFoundError, ConnectionRefusedError):
        sock.close()
        return None
    except OSError as error:
        sock.close()
        raise ConfigError(f"cannot reach the running {name}: {error.strerror}") from None
    return sock


def serving_pid(config: ClusterConfig, name: str) -> int | None:
    """The process that has the node's address now, if that runs on this machine."""
    if (sock := _connect(config, name)) is None:
        return None
    with sock:
        return peer_of(sock)[0]


def check_replaceable(config: ClusterConfig, name: str) -> None:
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
def _listening(config: ClusterConfig, name: str) -> Iterator[socket.socket | None]:
    """The caller has the node's address, so any socket that is there is an earlier process's."""
    with socket.socket(socket.AF_UNIX) as sock:
        try:
            Path(config.data, name).mkdir(parents=True, exist_ok=True)
            with _address(config, name) as address:
                Path(address).unlink(missing_ok=True)
                sock.bind(address)
            sock.listen()
            sock.setblocking(False)
        except OSError as error:
            log.warning("%s cannot be replaced in place, for lack of a socket: %s", name, error)
            yield None
            return
        try:
            yield sock
        finally:
            with suppress(OSError):
                Path(config.data, name, _SOCKET).unlink()


async def _accept(listener: socket.socket) -> Line:
    """The next process that may be a successor. Only the node's own user may start one."""
    while True:
        try:
            sock, _ = await asyncio.get_running_loop().sock_accept(listener)
        except OSError:  # Such as a lack of file descriptors.
            await asyncio.sleep(1)
            continue
        if peer_of(sock)[1] == os.geteuid():
            await (line := Line(sock)).open()
            return line
        sock.close()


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
    endpoint, name = ctx.endpoint, ctx.node.name
    assert isinstance(endpoint, TcpEndpoint)
    await node.listens.wait()
    if ctx.process:
        _tell_service_manager()
    async with asyncio.TaskGroup() as tasks:
        http = tasks.create_task(serve_http())
        with _listening(ctx.cluster, name) as listener:
            line = await _await_successor(ctx, node, endpoint.cluster, listener)
        http.cancel()
    with closing(line):
        if not node.may_be_replaced:
            line.send(_STOPPING)
            line.flush()
            await asyncio.Event().wait()
        endpoint.give_up_address(node.hand_over(line))
        log.info("replaced by a new process, so it ends once its running calls have")
        await node.relay.finish(line)


async def _await_successor(
    ctx: NodeContext, node: InstanceNode, cluster: str, listener: socket.socket | None
) -> Line:
    """Any number may try, since most only ask which process this is."""
    chosen: asyncio.Future[Line] = asyncio.get_running_loop().create_future()

    async def greet(line: Line) -> None:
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

    async def accept_all(listener: socket.socket) -> None:
        while True:
            greeting.add(task := asyncio.create_task(greet(await _accept(listener))))
            task.add_done_callback(greeting.discard)

    if listener is not None:
        greeting.add(asyncio.create_task(accept_all(listener)))
    try:
        return await chosen
    finally:
        for task in (tasks := [*greeting]):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
