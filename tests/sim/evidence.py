"""What clients, workflow code and stand-ins saw, and a checker for each promise.

Nothing here reads the runtime's state. A label names one future. Every run of a body makes a value
that no other run makes, so a future that resolves twice cannot hide.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple


class Sighting(NamedTuple):
    at: float
    label: str
    outcome: str
    consumer: object
    """One run of an agent, one run of a body, or one reader of a session's events."""


class Begun(NamedTuple):
    at: float
    label: str
    needs: tuple[str, ...]
    doomed: bool = False
    """This run will fail or time out by itself, so it may be retried."""


class Touch(NamedTuple):
    """The start of a stateful call, or one of its effects."""

    at: float
    session: str
    sandbox: str
    fence: int
    call: int


@dataclass
class Transcript:
    """One client's dealings with one session."""

    acknowledged: list[str] = field(default_factory=list)
    events: list[object] = field(default_factory=list)
    ending: object = None
    reread: tuple[list[object], object] | None = None
    """The events and the ending once more, after the whole cluster was killed."""


class Evidence:
    def __init__(self, now):
        self.now = now
        self.sightings: list[Sighting] = []
        self.resolved_at: dict[str, float] = {}
        """When an agent first saw each outcome."""
        self.begun: list[Begun] = []
        self.touches: list[Touch] = []
        self.emitted: defaultdict[str, dict[str, None]] = defaultdict(dict)
        self.mismatches: list[tuple[str, str]] = []
        self.transcripts: defaultdict[str, Transcript] = defaultdict(Transcript)
        self.refusals: list[str] = []
        self.keys: defaultdict[str, set[str]] = defaultdict(set)
        """The keys under which the first step of each opening ran."""
        self._serial = 0

    def serial(self):
        self._serial += 1
        return self._serial

    def saw(self, label, outcome, consumer):
        self.sightings.append(Sighting(self.now(), label, outcome, consumer))

    def expect(self, kind, label, got, expected):
        if got != expected:
            self.mismatches.append((kind, f"{label}: got {got!r}, expected {expected!r}"))

    def violations(self):
        """Each kind of violation that was found, with its first example."""
        checkers = (two_values, double_delivery, lost_value, early_start, two_holders, opened_twice)
        found = [(check.__name__, detail) for check in checkers for detail in check(self)]
        found += self.mismatches
        found += [("refused_admitted", session) for session in self.refusals]
        return dict(reversed(found))

    def repeated_runs(self):
        """The starts that no failure of the body itself explains."""
        last, repeats = {}, []
        for begun in self.begun:
            if begun.label in last and not last[begun.label].doomed:
                repeats.append(begun)
            last[begun.label] = begun
        return repeats


def two_values(evidence):
    first = {}
    for sighting in evidence.sightings:
        earlier = first.setdefault(sighting.label, sighting)
        if earlier.outcome != sighting.outcome:
            yield f"{earlier}, then {sighting}"


def double_delivery(evidence):
    counts = Counter((sighting.label, sighting.consumer) for sighting in evidence.sightings)
    yield from (f"{label} to {consumer}" for (label, consumer), n in counts.items() if n > 1)
    for session, transcript in evidence.transcripts.items():
        counts = Counter(event["label"] for event in transcript.events)
        yield from (f"the event {label}" for label, n in counts.items() if n > 1)
        requests = [event["request"] for event in transcript.events if "request" in event]
        if len(set(requests)) < len(requests):
            yield f"a message to {session}: {requests}"


def lost_value(evidence):
    for session, transcript in evidence.transcripts.items():
        if transcript.reread is None:
            continue
        events, ending = transcript.reread
        if (events[: len(transcript.events)], ending) != (transcript.events, transcript.ending):
            yield f"{session} had {transcript.events, transcript.ending}, then {transcript.reread}"
        if missing := evidence.emitted[session].keys() - {event["label"] for event in events}:
            yield f"the events {sorted(missing)}"
        answered = [event["request"] for event in events if "request" in event]
        sent = transcript.acknowledged
        if answered != (sent if ending[0] == "done" else sent[: len(answered)]):
            yield f"{session} acknowledged {sent} and answered {answered}"


def early_start(evidence):
    for begun in evidence.begun:
        for label in begun.needs:
            if evidence.resolved_at.get(label, float("inf")) > begun.at:
                yield f"{begun} before {label} was resolved"


def opened_twice(evidence):
    yield from (
        f"{life} as {sorted(keys)}" for life, keys in evidence.keys.items() if len(keys) > 1
    )


def two_holders(evidence):
    """Two tests: by the fences that the calls were told, and by overlap alone."""
    latest, turns, began_in = {}, Counter(), {}
    for touch in evidence.touches:
        last = latest.get(touch.session, touch)
        moved = touch.sandbox != last.sandbox
        turns[touch.session] += moved
        interrupted = began_in.setdefault(touch.call, turns[touch.session]) != turns[touch.session]
        if interrupted or touch.fence < last.fence + moved:
            yield f"{last}, then {touch}"
        latest[touch.session] = touch
