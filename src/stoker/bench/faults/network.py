"""A network namespace for each process, all routed through the run's own, where cuts are rules.

Packets are dropped silently by the kernel, so TCP's retries and backoff are real. The addresses
are in 127/8 because a cluster that listens on any others demands certificates and tokens.
"""

import contextlib
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from ipaddress import IPv4Address
from itertools import count
from pathlib import Path

from stoker.bench.faults.privacy import program, require_own_namespaces, run

_HUB = IPv4Address("127.1.0.1")
_ONLY_LOCALHOST = (
    "link set lo up\naddress del 127.0.0.1/8 dev lo\naddress add 127.0.0.1/32 dev lo\n"
)
# A new namespace inherits the machine's filters, which would refuse these routes.
_SETTINGS = {"conf/all/route_localnet": "1"} | {
    f"conf/{devices}/{name}": "0"
    for devices in ("all", "default")
    for name in ("rp_filter", "arp_ignore", "arp_filter")
}


class NamespaceNetwork:
    """The process that makes it is the hub, and reaches every address through any cut."""

    def __init__(self, names: Sequence[str]) -> None:
        self.addresses = {name: str(_HUB + 1 + n) for n, name in enumerate(names)}
        self._devices = {name: f"spoke{n}" for n, name in enumerate(names)}
        self._holders: dict[str, subprocess.Popen[bytes]] = {}
        self._priorities = count(100)

    def open(self) -> None:
        require_own_namespaces()
        for key, value in (_SETTINGS | {"ip_forward": "1"}).items():
            Path("/proc/sys/net/ipv4", key).write_text(value)
        settings = (f"echo {v} > /proc/sys/net/ipv4/{k}" for k, v in _SETTINGS.items())
        # Each holder keeps its namespace alive until its input closes, as it does if we die.
        holder = [program("unshare"), "--net", "sh", "-ec", f"{'; '.join(settings)}; echo; cat"]
        for name in self.addresses:
            self._holders[name] = subprocess.Popen(
                holder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0
            )
        _ip(f"{_ONLY_LOCALHOST}address add {_HUB}/32 dev lo\n")
        for name in self.addresses:
            self._connect(name)

    def _connect(self, name: str) -> None:
        holder, device, address = self._holders[name], self._devices[name], self.addresses[name]
        assert holder.stdout is not None
        holder.stdout.readline()
        _ip(
            f"link add {device} mtu 65000 type veth peer name eth0 mtu 65000 netns {holder.pid}\n"
            f"link set {device} up\n"
            f"route add {address}/32 dev {device} src {_HUB}\n"
        )
        inside = (
            f"{_ONLY_LOCALHOST}address add {address}/32 dev eth0 scope global\n"
            "link set eth0 up\n"
            f"route add default via {_HUB} dev eth0 onlink src {address}\n"
        )
        run("nsenter", *self.prefix(name)[1:], program("ip"), "-batch", "-", script=inside)

    def close(self) -> None:
        for holder in self._holders.values():
            holder.communicate()

    def prefix(self, name: str) -> list[str]:
        """A command that execs the rest in this name's namespace."""
        return [program("nsenter"), f"--net=/proc/{self._holders[name].pid}/ns/net"]

    @contextlib.contextmanager
    def dropping(self, pairs: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Lose every packet from the first of each pair to the second."""
        priority = next(self._priorities)
        rules = [
            f"priority {priority} iif {self._devices[source]} to {self.addresses[target]} blackhole"
            for source, target in dict.fromkeys(pairs)
        ]
        _ip("".join(f"rule add {rule}\n" for rule in rules))
        try:
            yield
        finally:
            _ip("".join(f"rule del {rule}\n" for rule in rules))


def _ip(script: str) -> None:
    run("ip", "-batch", "-", script=script)
