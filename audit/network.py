"""A private network: a namespace for each process, and a router between them that can drop packets.

Clients live on the router, so they still reach a host that is cut off from everything else.
"""

import contextlib
import itertools
import os
import shutil
import subprocess
import sys
from pathlib import Path

_INSIDE = "AUDIT_OUTER_NETWORK"


def _program(name):
    return shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin:/sbin") or name


def _unshare():
    user = ["--user", "--map-root-user"] if os.geteuid() else []
    return ["unshare", *user, "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


def available():
    trial = [*_unshare(), _program("ip"), "link", "add", "type", "veth"]
    with contextlib.suppress(OSError):
        return subprocess.run(trial, capture_output=True).returncode == 0
    return False


def enter():
    """Start this command again in new namespaces. Every process of the run ends with them."""
    here = os.readlink("/proc/self/ns/net")
    if os.environ.get(_INSIDE, here) == here:
        reaper = ["sh", "-c", '"$@"; exit $?', "sh"]
        command = [*_unshare(), *reaper, sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, {**os.environ, _INSIDE: here})


def _ip(lines, prefix=()):
    script = "".join(f"{line}\n" for line in lines)
    subprocess.run([*prefix, _program("ip"), "-batch", "-"], input=script, text=True, check=True)


class Network:
    def __init__(self, places):
        assert os.environ[_INSIDE] != os.readlink("/proc/self/ns/net"), "call `enter` first"
        self._ips = {}
        self._rules = itertools.count(1)
        self.prefixes = {}
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _ip(["link set lo up"])
        for place in places:
            self.connect(place)

    def connect(self, place):
        """Returns the words that run a command there."""
        name, ip = place.name, place.ip
        self._ips[name] = ip
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        router = f"{ip.rpartition('.')[0]}.1"
        self.prefixes[name] = ["nsenter", "--net", "--target", str(holder.pid)]
        pair = f"link add name {name} type veth peer name eth0 netns {holder.pid}"
        _ip([pair, f"address add {router}/24 dev {name}", f"link set dev {name} up"])
        inner = [f"address add {ip}/24 dev eth0", "link set eth0 up", "link set lo up"]
        _ip([*inner, f"route add default via {router}"], self.prefixes[name])
        return self.prefixes[name]

    @contextlib.contextmanager
    def cut(self, links):
        """Silently drop what the first of each pair sends to the second."""
        number = next(self._rules)
        ips = self._ips
        rules = [f"priority {number} from {ips[a]} to {ips[b]} blackhole" for a, b in links]
        _ip(f"rule add {rule}" for rule in rules)
        try:
            yield
        finally:
            _ip(f"rule del {rule}" for rule in rules)
