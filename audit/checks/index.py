"""A record, with the views of it that several checks need."""

from collections import defaultdict
from functools import cached_property

from audit.record import VALUE, failed, label_of

SIGNAL_S = 0.25
"""The time allowed for a signal to take effect."""


class Record:
    def __init__(self, entries, skew_s=0.0):
        self.skew_s = skew_s
        self._kinds = defaultdict(list)
        for entry in entries:
            self._kinds[entry["kind"]].append(entry)

    def of(self, *kinds):
        return sorted((e for kind in kinds for e in self._kinds[kind]), key=lambda e: e["t"])

    def by(self, kind, key):
        groups = defaultdict(list)
        for entry in self._kinds[kind]:
            groups[entry[key]].append(entry)
        return groups

    def when(self, entry):
        return f"{entry['t'] - self._kinds['run'][0]['t']:.3f} s"

    @cached_property
    def shown(self):
        """What agents saw. One that is put aside is told that its calls were cancelled."""
        return [s for s in self.of("saw") if not (s["replaying"] and "#!Cancelled" in s["value"])]

    @cached_property
    def sightings(self):
        """Each value that reached a consumer, with the entry that says so, earliest first."""
        seen = [(saw["value"], saw) for saw in self.shown]
        for entry in self.of("begin", "asked", "given"):
            seen += [(value, entry) for value in entry["inputs"] + (entry.get("state") or [])]
        for entry in self.of("event", "chat"):
            seen += [(value, entry) for value in VALUE.findall(str(entry["value"]))]
        for reply in self.of("reply"):
            if reply["status"] == 200 and reply["op"] != "trespass":
                seen += [(value, reply) for value in VALUE.findall(str(reply["body"]["result"]))]
        return sorted(seen, key=lambda pair: pair[1]["t"])

    @cached_property
    def outcomes(self):
        """For each label, its first sighting."""
        first = {}
        for value, entry in self.sightings:
            first.setdefault(label_of(value), (value, entry))
        return first

    def success(self, label):
        value = self.outcomes.get(label, ("#!",))[0]
        return None if failed(value) else value

    @cached_property
    def made(self):
        return {entry["value"]: entry for entry in reversed(self.of("made"))}

    @cached_property
    def calls(self):
        """For each label, what its agent said of the call."""
        return {label_of(saw["value"]): saw for saw in self.of("saw")}

    @cached_property
    def no_majority(self):
        """Spans in which most of every ledger's members were certainly dead or stopped."""
        ledgers, margin = self._kinds["run"][0]["ledgers"], SIGNAL_S + self.skew_s
        edges = []
        for out in self.of("out"):
            start, end = out["since"] + margin, out["t"] - margin
            if start < end:
                edges += [(start, 1, out["name"]), (end, -1, out["name"])]
        spans, since, depth = [], None, defaultdict(int)
        for at, change, name in sorted(edges):
            depth[name] += change
            lost = all(sum(depth[m] > 0 for m in each) > len(each) // 2 for each in ledgers)
            if lost and since is None:
                since = at
            elif not lost and since is not None:
                spans.append((since, at))
                since = None
        return spans

    def without_majority(self, start, end):
        return any(since < start and end < until for since, until in self.no_majority)
