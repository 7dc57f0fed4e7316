"""Lets a confinement reach only the hosts on its list. See journal/a-workspaces-hosts.md.

nftables refuses every other packet in the confinement's own network namespace, over which its
commands have no rights. They reach no resolver either, so the node looks the names up for them.
"""

import asyncio
import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Sequence
from contextlib import suppress
from ipaddress import IPv4Address
from math import inf

from stoker.errors import ConfigError
from stoker.workspace.network import GATEWAY, MACHINE, namespaces_of

DEFAULT_PORTS = 80, 443
FRESH_S = 30.0
"""A command that starts later than this after the last look-up has the names looked up again."""
_ENTRY = re.compile(r"([a-z0-9_][a-z0-9_.-]{0,252})(?::([1-9][0-9]{0,4}))?", re.ASCII | re.I)
_OWN_LOOPBACK = re.compile(r"(.*\.)?localhost\.?|127\.[0-9.]+|0\.0\.0\.0", re.I)
_RULES = """
table inet stoker {
    set allowed { type ipv4_addr . inet_service; }
    chain leaving {
        type filter hook output priority 0; policy drop;
        oif "lo" accept
        ip daddr . tcp dport @allowed accept
        meta l4proto tcp reject with tcp reset
    }
}
"""
_ADVICE = "`hosts` needs nftables on each sandbox's machine, as from `apt install nftables`"


def ports_by_host(entries: Sequence[str]) -> dict[str, set[int]]:
    """Raises `ConfigError`."""
    if not isinstance(entries, list | tuple):
        raise ConfigError(f"`hosts` must be a list, not {entries!r}")
    hosts: dict[str, set[int]] = {}
    for entry in entries:
        found = _ENTRY.fullmatch(entry) if isinstance(entry, str) else None
        if not found or int(found[2] or 0) > 65535:
            raise ConfigError(
                f"each of `hosts` is a name or an IPv4 address, perhaps with a port, such as "
                f'"pypi.org" or "10.0.0.7:5432", and {entry!r} is not'
            )
        if _OWN_LOOPBACK.fullmatch(found[1]):
            raise ConfigError(
                f"in a workspace, {entry!r} is its own loopback, which it can always reach. For "
                f"the machine's, list and use the name {MACHINE}"
            )
        hosts.setdefault(found[1], set()).update([int(found[2])] if found[2] else DEFAULT_PORTS)
    return hosts


def _addresses_of(host: str) -> list[str]:
    """As the confinement reaches them. It blocks."""
    with suppress(OSError, UnicodeError):
        found = socket.getaddrinfo("127.0.0.1" if host == MACHINE else host, 0, socket.AF_INET)
        addresses = (str(each[4][0]) for each in found)
        return [*dict.fromkeys(GATEWAY if it.startswith("127.") else it for it in addresses)]
    return []


class Firewall:
    def __init__(self, entries: Sequence[str]) -> None:
        self._hosts = ports_by_host(entries)
        self._addresses: dict[str, list[str]] = {}
        self._looked_up_s = -inf
        self._names = tempfile.NamedTemporaryFile(prefix="hosts-")  # noqa: SIM115
        self.names_path = self._names.name
        """The file to show as /etc/hosts."""
        os.chmod(self.names_path, 0o644)

    async def raise_around(self, first_pid: int) -> None:
        """Call it before the confinement has any way out."""
        self._first_pid = first_pid
        self._apply(_RULES)
        await self.refresh()

    async def refresh(self) -> None:
        """A name's earlier addresses stay allowed, since connections to them may be open."""
        if time.monotonic() < self._looked_up_s + FRESH_S and all(self._addresses.values()):
            return
        found = await asyncio.to_thread(lambda: [*map(_addresses_of, self._hosts)])
        known, self._looked_up_s = self._addresses, time.monotonic()
        now = {
            host: new or known.get(host, []) for host, new in zip(self._hosts, found, strict=True)
        }
        pairs = {(it, port) for host in now for it in now[host] for port in self._hosts[host]}
        if now != known and pairs:
            elements = ", ".join(f"{IPv4Address(address)} . {port}" for address, port in pairs)
            self._apply(f"add element inet stoker allowed {{ {elements} }}")
        lines = (f"{it} {host}\n" for host in now for it in now[host])
        text = "".join(["127.0.0.1 localhost\n::1 localhost\n", *lines]).encode()
        os.truncate(self._names.fileno(), os.pwrite(self._names.fileno(), text, 0))
        self._addresses = now

    def close(self) -> None:
        with suppress(FileNotFoundError):
            self._names.close()

    def _apply(self, rules: str) -> None:
        path = f"{os.environ.get('PATH', os.defpath)}:/usr/sbin:/sbin"
        nsenter, nft = (shutil.which(name, path=path) for name in ("nsenter", "nft"))
        if not (nsenter and nft):
            raise ConfigError(_ADVICE)
        with namespaces_of(self._first_pid) as (net, owner):
            entering = f"--user=/proc/self/fd/{owner}", f"--net=/proc/self/fd/{net}"
            done = subprocess.run(
                [nsenter, *entering, "--preserve-credentials", nft, "-f", "-"],
                input=rules, capture_output=True, text=True, pass_fds=(net, owner), env={},
            )  # fmt: skip
        if done.returncode:
            said = " ".join(done.stderr.split())
            raise ConfigError(f"commands cannot be kept to their `hosts` ({said}). {_ADVICE}")
