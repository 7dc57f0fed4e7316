"""A confinement's way out to the network, for `network=True` and for `hosts`.

The confinement keeps a network namespace of its own, and so its own loopback and ports.
slirp4netns gives it an interface, and makes each of its connections anew from the machine. See
journal/bugs/servers-crossed-sessions.md.
"""

import asyncio
import fcntl
import os
import re
import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from stoker.errors import ConfigError
from stoker.workspace.seal_main import NS_GET_USERNS

MACHINE = "host.stoker.internal"
"""The name by which commands reach the machine's own loopback."""
_SUBNET = "198.51.100"
"""It is reserved for documentation. The default, 10.0.2.0/24, would hide real servers."""
GATEWAY, _RESOLVER = f"{_SUBNET}.2", f"{_SUBNET}.3"
_ADVICE = (
    "`network` and `hosts` need slirp4netns on each sandbox's machine, as from `apt install "
    "slirp4netns`, and a /dev/net/tun that the node's user may open (docs/workspaces.md)"
)


def settings() -> dict[str, bytes]:
    """The files of /etc that differ from the machine's, whose loopback is not the confinement's."""
    on_loopback = rb"(?m)^(nameserver\s+)(127\.\S+|::1\b)"
    resolver = _read("/etc/resolv.conf") or b"nameserver 127.0.0.1\n"  # That is libc's default.
    return {
        "/etc/resolv.conf": re.sub(on_loopback, rb"\g<1>" + _RESOLVER.encode(), resolver),
        "/etc/hosts": _read("/etc/hosts") + f"\n{GATEWAY} {MACHINE}\n".encode(),
    }


def _read(path: str) -> bytes:
    with suppress(OSError):
        return Path(path).read_bytes()
    return b""


@contextmanager
def namespaces_of(pid: int) -> Iterator[tuple[int, int]]:
    """The descriptors of its network namespace, and of the user namespace that owns that."""
    with ExitStack() as stack:
        stack.callback(os.close, net := os.open(f"/proc/{pid}/ns/net", os.O_RDONLY))
        stack.callback(os.close, owner := fcntl.ioctl(net, NS_GET_USERNS))
        yield net, owner


class Uplink:
    """One slirp4netns. It ends when it is closed, or when this process dies."""

    def __init__(self, first_pid: int) -> None:
        if (program := shutil.which("slirp4netns")) is None:
            raise ConfigError(_ADVICE)
        with ExitStack() as stack:
            net, owner = stack.enter_context(namespaces_of(first_pid))
            self._link, link = socket.socketpair()
            stack.enter_context(link)
            words = [program, "--configure", "--mtu=65520", f"--cidr={_SUBNET}.0/24"]
            words += "--enable-ipv6", "--enable-seccomp"
            words += f"--ready-fd={(ready := os.dup(link.fileno()))}", f"--exit-fd={link.fileno()}"
            stack.callback(os.close, ready)
            words += "--netns-type=path", f"--userns-path=/proc/self/fd/{owner}"
            self.process = subprocess.Popen(
                [*words, f"/proc/self/fd/{net}", "tap0"],
                stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE,
                pass_fds=(net, owner, ready, link.fileno()), cwd="/", env={}, restore_signals=False,
            )  # fmt: skip
        self._link.setblocking(False)

    async def wait_until_up(self) -> None:
        assert self.process.stderr is not None
        with self.process.stderr as complaints:  # Later ones would only fill the pipe.
            if not await asyncio.get_running_loop().sock_recv(self._link, 1):
                said = " ".join(complaints.read().decode(errors="replace").split())
                raise ConfigError(f"commands cannot be given a network ({said}). {_ADVICE}")

    def close(self) -> None:
        self._link.close()
        with self.process:
            self.process.kill()
