"""The signals that only this policy has. They travel in the `extra` of today's."""

from enum import IntEnum

from msgspec.structs import astuple

from stoker.protocol import signals
from stoker.protocol.signals import Advice, Instance  # noqa: F401


class Record(IntEnum):
    LONG = -1
    NONE = 0
    MIXED = 1
    LIKELY_BRIEF = 2
    BRIEF = 3


class Hint(signals.Hint):
    resuming: bool = False
    record: Record = Record.NONE


class Load(signals.Load):
    prefill_s_per_byte: float = 0.0
    strain: float = 0.0
    late_per_s: float = 0.0
    late_resuming_per_s: float = 0.0
    overdue_per_s: float = 0.0
    cache_in_use: float = 0.0


class Summary(signals.Summary):
    admissions_per_s: float | None = None
    short_per_s: float = 0.0
    gated_short_per_s: float = 0.0
    long_share: float = 1.0
    places_taken: float = 0.0
    repairing: bool = False


class Directive(signals.Directive):
    running_agents: int = 0
    pressure: float = 0.0
    strain: float = 1.0
    places_taken: float = 0.0
    repairing: bool = False


def pack(old):
    kind, values = type(old).__base__, astuple(old)
    count = len(kind.__struct_fields__)
    new, extra = kind(*values[:count]), [-1.0 if v is None else float(v) for v in values[count:]]
    names = old.__struct_fields__[count:]
    new.extra = dict(zip(names, extra, strict=True)) if type(old) is Directive else tuple(extra)
    return new


def unpack(kind, new):
    extra = new.extra.values() if kind is Directive else new.extra
    return kind(*astuple(new), *(None if value == -1 else value for value in extra))
