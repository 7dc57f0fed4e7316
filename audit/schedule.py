"""A run's faults, which follow from its seed alone, so that every machine draws the same list.

The promises need a majority of the ledger's disks, so one minority takes all the disk faults.
"""

import itertools
from random import Random
from typing import NamedTuple

from audit.plan import CROWDS, UPGRADES

NODES = ("ledger", "host", "global", "sandbox", "models")
FOREVER = 1e6
ABSENCE_S = 80
PROFILES = {
    "storm": "every kind of fault, on every kind of node",
    "ledger": "mostly on the ledger's members and their disks",
    "hosts": "mostly on hosts",
    "marathon": "mostly on hosts, with long sessions and long journals",
    "families": "mostly on hosts, with deep and wide families that fail, restart and are cancelled",
    "sandboxes": "mostly on sandboxes",
    "leftovers": "the same, with calls that leave threads, timers, tasks and processes running",
    "ambushes": "only aimed faults: a sandbox is paused in a method, or cut off with one host",
    "outages": "a storm on long methods, in which the ledger often has no majority",
    "blobs": "a storm, in which blob servers are also killed and paused, often two at once",
    "lending": "mostly on hosts, with children that cancel their calls on a parent's object",
    "starved": "a storm, in which one host, and later another, gets a tenth of a core or less",
    "thinkers": "mostly on hosts and their workers, with agents that compute a lot",
    "swarms": "a storm, with fan-outs that are wider than the pool",
    "engines": "a storm, with model replies that are aborted, broken or never end",
    "closes": "as `deposed`, with short sessions whose `close` is tried once before it is repeated",
    "deploy": "a storm, during a rolling deploy of a new version",
    "growing": "a storm, while a cell is added and shards move to and fro; then the first retires",
    "bulk": "mostly on hosts, with many values of 1.5 MB",
    "deposed": "hosts lose the ledger but not their clients, and the door refuses by chance",
    "upgrade": "a storm, in which every node stops and starts on new code; needs --older",
    "staged": "the same, but the ledger's members follow the nodes, one at a time",
    "rolling": "the same, but every node goes alone",
    "clocks": "a storm, with each node's wall clock up to 8 s wrong, and jumping",
    "calendar": "a storm, with one host's wall clock up to 90 days wrong, and perhaps jumping",
    "overload": "a storm, with three slots an instance",
    "tangle": "many links cut for good, one way or both, around a core that is whole",
    "crowd": "three slots an instance, and no fault but the last blackout",
    "waking": "the same, but sessions are admitted one by one, wait, and then all wake at once",
    "holders": "long calls on objects, and no fault, for use with faults of your own",
    "quiet": "no fault but the last blackout",
}


class Fault(NamedTuple):
    at: float
    seconds: float
    do: str
    names: list[str]
    how: object = None


class Drawing:
    def __init__(self, plan):
        self.plan, self.dice = plan, Random(plan.seed)
        self.everyone = plan.names(*NODES)
        self.ledgers = [(each, self.dice.sample(each, len(each) // 2)) for each in plan.ledgers]
        self.members, self.fragile = self.ledgers[0]
        self.weights = {"ledger": 3, "host": 5, "global": 1, "sandbox": 4, "models": 2, "mock": 1}
        focuses = {"ledger": "ledger", "sandboxes": "sandbox", "leftovers": "sandbox"}
        focuses |= dict.fromkeys(["hosts", "bulk", "marathon", "families", "thinkers"], "host")
        focuses["lending"] = "host"
        if focus := focuses.get(plan.profile):
            self.weights[focus] = 40

    def draw(self):
        plan, dice = self.plan, self.dice
        if plan.profile in ("quiet", "holders", *CROWDS):
            return []
        if plan.profile == "tangle":
            return self.tangle()
        if plan.profile == "ambushes":
            return self.only_ambushes()
        if plan.profile in ("deposed", "closes"):
            return self.depositions()
        disks = 4 if plan.profile == "ledger" else 1
        kinds = {
            self.kill: 6, self.pause: 6, self.isolate: 4, self.split: 2, self.links: 2,
            self.roles: 2, self.drain: 1.5, self.flap: 1, self.majority: 0.5, self.disk: disks,
            self.trap: disks / 3, self.blackout: 0.15,
            self.workers: 12 * (plan.profile == "thinkers"),
            self.outage: 8 * (plan.profile == "outages"),
            self.blob_servers: 15 * (plan.profile == "blobs"),
            self.whole_cell: 2 * (len(self.ledgers) > 1),
        }  # fmt: skip
        faults, at, gap = [], 3.0, dice.choice([1.5, 2.5, 4.0])
        for turn in itertools.count():
            if at >= plan.seconds:
                break
            self.members, self.fragile = self.ledgers[turn % len(self.ledgers)]
            seconds = dice.choice([0.1, 0.6, 1.3, 2.0, 3.5, 4.5, 6.0, 9.0]) * dice.uniform(0.8, 1.2)
            faults += dice.choices([*kinds], [*kinds.values()])[0](at, seconds)
            at += dice.expovariate(1 / gap)
        if plan.profile == "deploy":
            faults += self.deploy()
        if plan.profile == "leftovers":
            faults += self.ambushes()
        if plan.profile == "starved":
            faults += self.starvation()
        if plan.profile in UPGRADES:
            faults += self.upgrade()
        return sorted([*faults, *self.lasting(), *self.long_absence()], key=lambda fault: fault.at)

    def victim(self):
        role = self.dice.choices([*self.weights], [*self.weights.values()])[0]
        return self.dice.choice(self.plan.names(role))

    def kill(self, at, seconds):
        how = self.dice.choice(["tree", "tree", "main", "main", "children", "gently"])
        return [Fault(at, seconds, "kill", [self.victim()], how)]

    def pause(self, at, seconds):
        how = self.dice.choice(["tree", "tree", "main", "main", "children"])
        return [Fault(at, seconds, "pause", [self.victim()], how)]

    def workers(self, at, seconds):
        do = self.dice.choice(["kill", "kill", "pause"])
        return [Fault(at, seconds, do, [self.victim()], "children")]

    def isolate(self, at, seconds):
        how = self.dice.choice(["both", "both", "out", "in"])
        return [self.cut(at, seconds, [self.victim()], None, how)]

    def cut(self, at, seconds, side, others=None, how="both"):
        others = others or [place.name for place in self.plan.places]
        out = [(a, b) for a in side for b in others if b not in side]
        links = (out if how != "in" else []) + ([(b, a) for a, b in out] if how != "out" else [])
        return Fault(at, seconds, "cut", side, links)

    def split(self, at, seconds):
        return [self.cut(at, seconds, self.dice.sample(self.everyone, self.dice.randint(2, 6)))]

    def links(self, at, seconds):
        pairs = [(a, b) for a in self.everyone for b in self.everyone if a != b]
        return [Fault(at, seconds, "cut", [], self.dice.sample(pairs, 15))]

    def roles(self, at, seconds):
        """One node loses all the nodes of one role, and keeps the rest."""
        others = self.plan.names(self.dice.choice(["ledger", "host", "sandbox"]))
        return [self.cut(at, seconds, [self.victim()], others)]

    def drain(self, at, seconds):
        name = self.dice.choice(self.plan.names("host", "sandbox", "models"))
        return [Fault(at, seconds, "drain", [name])]

    def flap(self, at, seconds):
        name, beat = self.victim(), self.dice.uniform(0.7, 1.6)
        return [Fault(at + 1.3 * beat * n, beat, "pause", [name], "tree") for n in range(4)]

    def majority(self, at, seconds):
        names = self.dice.sample(self.members, len(self.members) // 2 + 1)
        return [Fault(at, seconds, self.dice.choice(["kill", "pause"]), names, "tree")]

    def outage(self, at, seconds):
        """It outlasts a lease. A sandbox finds the ledger late, perhaps with one host."""
        late = [self.dice.choice(self.plan.names(role)) for role in ("sandbox", "host")]
        others = self.dice.choice([self.members, None])
        cut = self.cut(at + 2, 4 + seconds, late[: self.dice.randint(1, 2)], others)
        return [*self.majority(at, 4.5), cut]

    def blob_servers(self, at, seconds):
        names = self.dice.sample(self.members, self.dice.randint(1, 2))
        return [Fault(at, seconds, self.dice.choice(["kill", "pause"]), names, "blobs")]

    def whole_cell(self, at, seconds):
        cell = self.plan.ledgers.index(self.members)
        names = [place.name for place in self.plan.of(*NODES) if place.cell == cell]
        if do := self.dice.choice(["kill", "pause", ""]):
            return [Fault(at, seconds, do, names, "tree")]
        return [self.cut(at, seconds, names, how=self.dice.choice(["both", "out", "in"]))]

    def blackout(self, at, seconds):
        return [Fault(at, seconds / 4, "kill", self.everyone, "tree")]

    def disk(self, at, seconds):
        names, how = [self.dice.choice(self.fragile)], self.dice.choice(["old", "empty", "torn"])
        copy = Fault(max(at - self.dice.uniform(0.3, 10), 0), 0, "copy", names)
        return [copy, Fault(at, seconds, "spoil", names, how)]

    def trap(self, at, seconds):
        """Members that lag and members that forget are left as the only majority."""
        sound = [name for name in self.members if name not in self.fragile]
        holder, *lagging = self.dice.sample(sound, len(sound))
        return [
            Fault(at, 0, "copy", self.fragile),
            Fault(at + 1, 4, self.dice.choice(["kill", "pause"]), lagging, "tree"),
            self.cut(at + 1, 4, lagging),
            Fault(at + 4.5, 0.5, "spoil", self.fragile, self.dice.choice(["old", "empty"])),
            Fault(at + 4.5, 5, self.dice.choice(["kill", "pause"]), [holder], "tree"),
        ]

    def ambushes(self):
        """Random faults can all miss the running methods, and so leave the lease untried."""
        names = self.plan.names("sandbox")
        gap = self.plan.seconds / (len(names) + 1)
        return [Fault(gap * (n + 0.5), 10, "ambush", [name]) for n, name in enumerate(names)]

    def only_ambushes(self):
        """With no other fault, a new holder always has somewhere to go."""
        faults, names = [], itertools.cycle(self.plan.names("sandbox"))
        for turn, at in enumerate(range(5, int(self.plan.seconds) - 10, 15)):
            island = [next(names), self.dice.choice(self.plan.names("host"))]
            links = self.cut(at, 0, island).how if turn % 2 else None
            faults.append(Fault(at, 10, "ambush", island[:1], links))
        return faults

    def starvation(self):
        """The first recovers, and sessions must finish while the second is still starved."""
        first, second = self.dice.sample(self.plan.names("host"), 2)
        turn_at, shares = self.plan.seconds * 0.6, self.dice.sample([0.05, 0.1], 2)
        return [
            Fault(1, turn_at, "starve", [first], shares[0]),
            Fault(turn_at, FOREVER, "starve", [second], shares[1]),
        ]

    def deploy(self):
        names = self.plan.names("sandbox") + self.plan.names("host")
        gap = self.plan.seconds * 0.8 / len(names)
        return [Fault(5 + gap * n, gap / 3, "deploy", [name]) for n, name in enumerate(names)]

    def upgrade(self):
        """Late, so that the older release leaves folded logs and idle sessions behind too."""
        at, how = self.plan.seconds * 0.7, self.dice.choice(["tree", "gently"])
        if self.plan.profile == "upgrade":
            return [Fault(at, 1, "upgrade", self.everyone, how)]
        if self.plan.profile == "staged":
            members = self.plan.names("ledger")
            stages = [self.plan.names(*NODES[1:]), *([name] for name in members)]
            return [Fault(at + 10 * n, 1, "upgrade", each, how) for n, each in enumerate(stages)]
        names = self.plan.names("ledger", "global", "sandbox", "models") + self.plan.names("host")
        gap = at / len(names)
        return [Fault(at / 3 + gap * n, 0, "upgrade", [name], how) for n, name in enumerate(names)]

    def depositions(self):
        """A host that comes back makes the others slower to suspect, so most are killed."""
        plan, dice, faults = self.plan, self.dice, []
        for at in range(4, int(plan.seconds), 6):
            host, lost = [dice.choice(plan.names("host"))], dice.choice([[], ["host"]])
            others, how = plan.names("ledger", *lost), dice.choice(["both", "both", "out", "in"])
            if at < plan.seconds * 0.7:
                faults += [
                    self.cut(at, 3, host, others, how),
                    Fault(at + 2.5, 0.5, "kill", host, "tree"),
                ]
            else:
                paused_s = dice.uniform(1.2, 3)
                faults += [
                    Fault(at, paused_s, "pause", host, "tree"),
                    self.cut(at + 0.1, paused_s + dice.choice([0, 1]), host, others),
                ]
        return faults

    def long_absence(self):
        """A node returns with old requests in flight, after logs have been folded and trimmed."""
        if self.plan.seconds < ABSENCE_S + 20:
            return []
        at = self.dice.uniform(5, self.plan.seconds - ABSENCE_S - 10)
        return self.dice.choice([self.pause, self.isolate])(at, ABSENCE_S)

    def tangle(self):
        """The core is all that promise 5 asks for: a majority, a host, an instance of each pool."""
        plan, dice = self.plan, self.dice
        core = [name for each, _ in self.ledgers for name in dice.sample(each, len(each) // 2 + 1)]
        core += [
            dice.choice([place.name for place in plan.of(role) if place.cell == cell])
            for cell in range(len(plan.ledgers))
            for role in ("host", "sandbox", "models")
        ]
        share, links = dice.choice([0.15, 0.3, 0.5]), []
        for a, b in itertools.combinations(self.everyone, 2):
            if not {a, b} <= {*core} and dice.random() < share:
                links += dice.choice([[(a, b)], [(b, a)], [(a, b), (b, a)]])
        return [Fault(5, FOREVER, "cut", [], links)]

    def lasting(self):
        """In half the runs, every session must finish while some nodes stay faulty."""
        if self.dice.random() < 0.5:
            return []
        at, plan, faults = self.plan.seconds, self.plan, []
        for role in ("host", "sandbox", "models"):
            names, do = (
                [self.dice.choice(plan.names(role))],
                self.dice.choice(["kill", "pause", ""]),
            )
            cut = self.cut(at, FOREVER, names)
            faults.append(Fault(at, FOREVER, do, names, "tree") if do else cut)
        return [*faults, Fault(at, FOREVER, "kill", plan.names("global"), "tree")]
