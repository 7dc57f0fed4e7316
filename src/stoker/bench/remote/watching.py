"""What the driver notes while a run goes on: the machines' usage, and the ledger's members."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from contextlib import aclosing
from itertools import count
from math import inf

from msgspec.structs import replace

from stoker.bench.faults.recovery import sound_members
from stoker.bench.remote.checking import PULL_S, RecordCollector
from stoker.bench.runs import Course, Sample, Struck
from stoker.bench.staging.conductor import Say
from stoker.config import ClusterConfig, LedgerConfig

_LOOK_S = 0.5
_NOTICED_S = 5.0
"""A look at the members can wait this long for one that is silent."""
_PULLS_PER_MACHINE_SAMPLE = 10


async def keep_sampling(collectors: Mapping[str, RecordCollector], course: Course) -> None:
    for pulls in count():
        samples = {name: _of_machine(name, each) for name, each in collectors.items()}
        course.samples.append(_sum(samples.values()))
        for name, sample in samples.items() if pulls % _PULLS_PER_MACHINE_SAMPLE == 0 else ():
            counters = {key: n for key, n in sample.counters.items() if key.startswith("machine ")}
            course.machine_samples.setdefault(name, []).append(replace(sample, counters=counters))
        await asyncio.sleep(PULL_S)


def _of_machine(name: str, collector: RecordCollector) -> Sample:
    """Its processes' totals add up over the starts of its server. The rest is from the last."""
    starts = list(collector.samples.values()) or [Sample(0, {}, {})]
    whole, last = _sum(starts), starts[-1]
    counters = {
        f"{key}.{name}" if key[-1].isdigit() else key: n  # Machines may use one process id.
        for key, n in whole.counters.items()
    }
    counters |= {key: n for key, n in last.counters.items() if key.startswith("machine ")}
    return Sample(whole.at, whole.cpu_s, last.memory_mb, last.anon_mb, counters)


def _sum(samples: Iterable[Sample]) -> Sample:
    totals = [defaultdict[str, float](float) for _ in range(4)]
    for each in samples:
        parts = each.cpu_s, each.memory_mb, each.anon_mb, each.counters
        for total, part in zip(totals, parts, strict=True):
            for key, value in part.items():
                total[key] += value
    return Sample(time.time(), *map(dict, totals))


async def watch_members(
    config: ClusterConfig, ledger: LedgerConfig, course: Course, say: Say
) -> None:
    absences = {
        member.name: course.absences.setdefault(member.name, []) for member in ledger.members
    }
    async with aclosing(sound_members(config, ledger, _LOOK_S)) as looks:
        async for sound in looks:
            now = time.time()
            for name, own in absences.items():
                was_sound = not own or own[-1][1] is not None
                if was_sound and name not in sound:
                    own.append((now, None))
                    say(f"{now - course.epoch_at:7.0f} s  {name} is away, behind or copying")
                elif name in sound and not was_sound:
                    own[-1] = own[-1][0], now
                    say(f"{now - course.epoch_at:7.0f} s  {name} is sound again")


def recovered_at(course: Course, fault: Struck) -> float | None:
    """When the ledger members that it hit were sound again. None if it hit none, or never."""
    if not (members := course.absences.keys() & fault.victims):
        return None
    ends = (
        ended_at or inf
        for name in members
        for began_at, ended_at in course.absences[name]
        if began_at < fault.ended_at + _NOTICED_S
    )
    back_at = max([fault.ended_at, *ends])
    return back_at if back_at < inf else None
