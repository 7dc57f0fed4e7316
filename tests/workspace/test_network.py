"""A workspace with `network=True` reaches what its machine does, and keeps its own ports."""

# ruff: noqa: F811

import os
import shutil
import socket
import subprocess
import sys

import pytest

from stoker import ConfigError
from stoker.workspace import network
from stoker.workspace.ready import Output
from tests.needs import cannot_run
from tests.sandbox.rig import until
from tests.workspace.test_commands import CONNECT, workspace  # noqa: F401


@pytest.fixture(autouse=True)
def _slirp():
    if not (shutil.which("slirp4netns") and os.access("/dev/net/tun", os.R_OK | os.W_OK)):
        cannot_run("it needs slirp4netns and /dev/net/tun")


def fetch(port):
    get = f"urllib.request.urlopen('http://localhost:{port}').read().decode()"
    wait = f"until {CONNECT(port)}; do sleep 0.05; done"
    return f"{wait}; python -c \"import urllib.request; print({get}, end='')\""


@pytest.mark.parametrize("address", ["127.0.0.1", "0.0.0.0"])
async def test_two_workspaces_and_their_machine_each_have_the_same_port(workspace, address):
    with socket.create_server(("127.0.0.1", 0)) as machine:
        port = machine.getsockname()[1]
        boxes = {name: workspace(network=True, timeout_s=20) for name in ("acme", "globex")}
        for name, box in boxes.items():
            serve = f"python -m http.server {port} -b {address} &>/dev/null &"
            await box.shell(f"cd /tmp; echo {name} > index.html; {serve}")
        for name, box in boxes.items():
            assert await box.run(fetch(port)) == Output(0, f"{name}\n")


async def test_the_machines_loopback_has_a_name_and_the_network_comes_back(workspace):
    with socket.create_server(("127.0.0.1", 0)) as server:
        box, port = workspace(network=True), server.getsockname()[1]
        for _ in "at first", "and after its helper has died":
            assert await box.run(f"echo hello >/dev/tcp/{network.MACHINE}/{port}") == Output(0, "")
            with server.accept()[0] as connection:
                assert connection.recv(100) == b"hello\n"
            (uplink,) = box._jail._uplinks
            uplink.process.kill()
            await until(lambda: not box._jail.alive)


async def test_a_missing_helper_is_named(workspace, monkeypatch, tmp_path):
    (tmp_path / "bwrap").symlink_to(shutil.which("bwrap"))
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(ConfigError, match="apt install slirp4netns"):
        await workspace(network=True).run("true")
    (broken := tmp_path / "slirp4netns").write_text("#!/bin/sh\necho no tun >&2")
    broken.chmod(0o755)
    with pytest.raises(ConfigError, match=r"\(no tun\)"):
        await workspace(network=True).run("true")


ON_A_MACHINE_OF_ITS_OWN = r"""
import asyncio, fcntl, pathlib, socket, struct, sys, threading
from stoker.workspace import ready
from stoker.workspace.confinement import Confinement

def bring_up(name, address=None):
    with socket.socket() as it:
        if address:
            request = struct.pack("16sH2x4s16x", name, socket.AF_INET, socket.inet_aton(address))
            fcntl.ioctl(it, 0x8916, request)
        fcntl.ioctl(it, 0x8914, struct.pack("16sH22x", name, 0x41))

def answer_every_name(resolver):
    while True:
        query, sender = resolver.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        record = b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4" + socket.inet_aton("10.0.2.2")
        count = question.endswith(b"\0\1\0\1")
        head = query[:2] + struct.pack("!5H", 0x8180, 1, count, 0, 0)
        resolver.sendto(head + question + record * count, sender)

bring_up(b"lo"), bring_up(b"lo:1", "10.0.2.2")
resolver = socket.socket(type=socket.SOCK_DGRAM)
resolver.bind(("127.0.0.53", 53))
threading.Thread(target=answer_every_name, args=[resolver], daemon=True).start()
server = socket.create_server(("10.0.2.2", 80))
ready.directory = lambda: pathlib.Path(sys.argv[1])
box = type("Box", (ready.Workspace,), {"confinement": Confinement(network=True, timeout_s=20)})()
output = asyncio.run(box.run("echo hello >/dev/tcp/packages.test/80"))
assert not output.exit_code, output
print(server.accept()[0].recv(100))
"""


def test_it_finds_a_server_through_a_resolver_on_the_machines_loopback(tmp_path):
    """As with systemd-resolved. The server has an address that slirp4netns's defaults hide."""
    (resolver := tmp_path / "resolv.conf").write_text("nameserver 127.0.0.53\n")
    script = f'mount --bind {resolver} /etc/resolv.conf && exec "$@"'
    words = ["unshare", "--map-root-user", "--net", "--mount", "sh", "-c", script, "sh"]
    words += sys.executable, "-c", ON_A_MACHINE_OF_ITS_OWN, str(tmp_path)
    done = subprocess.run(words, capture_output=True, text=True)
    assert done.stdout == "b'hello\\n'\n", done.stderr
