"""A run's folder: which process is where, the cluster's file, its certificates and tokens."""

import json
import os
import socket
import subprocess
import sys
from dataclasses import asdict, dataclass, field
from pathlib import Path

import tomli_w

STOKER = [sys.executable, "-m", "stoker"]
TENANTS = ("red", "blue")
RACERS_TENANT = "green"
COUNTS = {"host": 3, "global": 2, "sandbox": 3, "models": 2, "mock": 2}
CROWDS = ("crowd", "waking")
"""The profiles with too few slots for their users, and no faults."""
UPGRADES = ("upgrade", "staged", "rolling")
"""The profiles that begin on an older release."""
GRACE_S = 30.0
"""As `stoker init` sets it."""
SUBNET = "10.9"
"""Used only inside the run's own network namespaces."""


@dataclass
class Place:
    name: str
    role: str
    machine: int
    ip: str
    ports: list[int]
    cell: int | None = 0
    """None for a mock, which serves every cell."""

    def address(self, index=0):
        return f"{self.ip}:{self.ports[index]}"


@dataclass
class Plan:
    folder: Path
    seed: int
    seconds: float
    users: int
    profile: str
    members: int = 3
    older: str = ""
    """The `src` folder of an earlier release, which nodes run until they are upgraded."""
    places: list[Place] = field(default_factory=list)
    tokens: dict[str, str] = field(default_factory=dict)

    @property
    def config(self):
        return self.folder / "private" / "cluster.toml"

    @property
    def ledgers(self):
        """The names of each ledger's members."""
        names = self.names("ledger")
        return [names[at : at + self.members] for at in range(0, len(names), self.members)]

    def of(self, *roles):
        return [place for place in self.places if place.role in roles]

    def names(self, *roles):
        return [place.name for place in self.of(*roles)]

    @classmethod
    def read(cls, folder):
        fields = json.loads((folder / "plan.json").read_text())
        places = [Place(**place) for place in fields.pop("places")]
        return cls(folder, places=places, **fields)

    @staticmethod
    def ip(index):
        return f"{SUBNET}.{index + 1}.2"

    def lay_out(self, machines, cells=1):
        """With no machines, each process gets an address of its own."""
        counts = {"ledger": self.members, **COUNTS}
        totals = {role: count * cells for role, count in counts.items()} | {"mock": counts["mock"]}
        roles = [(role, number) for role, count in totals.items() for number in range(count)]
        local = machines == ["127.0.0.1"]
        ports = _free_ports(3 * len(roles)) if local else range(7500, 7500 + 3 * len(roles))
        for index, (role, number) in enumerate(roles):
            machine = index % len(machines) if machines else 0
            ip = machines[machine] if machines else self.ip(index)
            mine = list(ports[3 * index : 3 * index + 3])
            cell = None if role == "mock" else number // counts[role]
            self.places.append(Place(f"{role}-{number}", role, machine, ip, mine, cell))

    def write(self, grace=GRACE_S, **settings):
        if not self.older:  # An older release knows no such key.
            settings["lease_grace_s"] = grace
        self.folder.mkdir(parents=True)
        self.config.parent.mkdir()
        tls = {"ca": "../tls/ca.crt", "cert": "../tls/node.crt", "key": "../tls/node.key"}
        config = {"app": "audit.app:app", "data": "../data", "tls": tls, **settings}
        self.config.write_text(tomli_w.dumps(config | self.tables()))
        self._stoker("certs", self.config)
        for tenant in (*TENANTS, RACERS_TENANT):
            self.tokens[tenant] = self._stoker("token", self.config, tenant)
        self.tokens["operator"] = self._stoker("token", self.config, "operator", "--operator")
        fields = {key: value for key, value in asdict(self).items() if key != "folder"}
        (self.folder / "plan.json").write_text(json.dumps(fields))

    def _stoker(self, *arguments):
        """Run the release that first reads the file, since a later one may add keys to it."""
        variables = os.environ | ({"PYTHONPATH": self.older} if self.older else {})
        command = [*STOKER, *map(str, arguments)]
        return subprocess.check_output(command, text=True, env=variables).strip()

    def tables(self):
        members = [
            {
                "name": p.name,
                "client": p.address(),
                "peer": p.address(1),
                "supervisor": p.address(2),
            }
            for p in self.of("ledger")
        ]
        ledgers = [
            {"members": [m for m in members if m["name"] in each], **_in_cell(cell)}
            for cell, each in enumerate(self.ledgers)
        ]
        nodes = [self.node(place) for place in self.of("host", "global", "sandbox", "models")]
        return {"ledgers": ledgers, "nodes": nodes}

    def node(self, place):
        node = {"name": place.name, "role": place.role, "address": place.address(1)}
        instance = {
            "name": f"{place.name}-i",
            "slots": 3 if self.profile in ("overload", *CROWDS) else 64,
        }
        if place.role == "models":
            mock = self.of("mock")[place in self.of("models")[1::2]]
            instance |= {"pool": "mock", "url": f"http://{mock.address()}", "cache_tokens": 50_000}
        if place.role in ("sandbox", "models"):
            node |= {"role": "instances", "instances": [instance]}
        return {**node, "http": place.address(), **_in_cell(place.cell)}


def _in_cell(cell):
    """An older release knows no such key."""
    return {"cell": cell} if cell else {}


def _free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [each.getsockname()[1] for each in sockets]
    for each in sockets:
        each.close()
    return ports
