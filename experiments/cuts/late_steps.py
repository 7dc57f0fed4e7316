"""Says why steps were late around each fault of a simulated run.

    python experiments/cuts/late_steps.py SCENARIO OUT SEED SCALE [KEY=VALUE ...]

The benchmark's records lump the gate, the controllers' queues and lost attempts together. This
reads each step's `Timing` on its host instead.
"""

import asyncio
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import NamedTuple

from stoker.bench.harness import run_job
from stoker.bench.runs import make_job
from stoker.bench.staging.conductor import Conductor
from stoker.host.core.dispatch import Dispatch
from stoker.protocol.outcomes import Timing

AFTER_S = 15


class Row(NamedTuple):
    ready_s: float
    took_s: float
    name: str
    timing: Timing


def play(job, out):
    rows, began = [], []
    finish, conduct = Dispatch.finish_answered, Conductor.conduct

    def finish_answered(self, steps):
        for step in steps if began else ():
            took_s = self._state.now - step.ready_s
            now_s = asyncio.get_running_loop().time() - began[0]
            rows.append(Row(now_s - took_s, took_s, step.name, step.result.timing))
        finish(self, steps)

    def conduct_timed(self, *arguments):
        began.append(asyncio.get_running_loop().time())
        return conduct(self, *arguments)

    Dispatch.finish_answered, Conductor.conduct = finish_answered, conduct_timed
    return run_job(job, out, lambda line: None), rows


def cause(row, models):
    """None unless the step was late. A model step's service leaves out the engine's own queue."""
    timing, service_s = row.timing, row.timing.service_s
    if timing.prompt_tokens:
        service_s = (timing.prompt_tokens - timing.cached_tokens) / models.prefill_tokens_per_s
        service_s += timing.output_tokens * models.decode_ms_per_token / 1000
    if row.took_s <= 3 * service_s or service_s - timing.recompute_s > 2:
        return None
    parts = {
        "the gate": timing.gated_s,
        "the controller's queue, or its slices": timing.queued_s,
        "the engine's queue": timing.service_s - service_s,
        "the fault's own pause": lost_s(row),
    }
    return max(parts, key=parts.get)


def lost_s(row):
    return row.took_s - row.timing.gated_s - row.timing.queued_s - row.timing.service_s


def main(scenario, out, seed, scale, *sets):
    job = make_job(scenario, sets, float(scale), seed=int(seed), sim=True)
    report, rows = play(job, Path(out))
    for fault in report["faults"]:
        begins_s, ends_s = fault["at_s"], fault["at_s"] + fault["for_s"] + AFTER_S
        short, late = fault["short_steps"], defaultdict(list)
        print(
            f"{begins_s:.0f} s, {fault['do']} {fault['target'] or ''}: {short['count']} short "
            f"steps, p99 {short['p99']:.2f}, longest stall {fault['longest_stall_s']:.1f} s"
        )
        for row in rows:
            during = row.ready_s < ends_s and row.ready_s + row.took_s >= begins_s
            if during and (why := cause(row, job.scenario.models)):
                late[row.name, why].append(row.took_s)
        for (name, why), took in sorted(late.items(), key=lambda item: -len(item[1])):
            print(f"  {len(took):4} {name}, {why}: median {median(took):.1f}, most {max(took):.1f}")
    print("The longest waits for capacity:")
    for row in sorted(rows, key=lambda row: -row.timing.gated_s - row.timing.queued_s)[:8]:
        gated_s, queued_s = row.timing.gated_s, row.timing.queued_s
        print(f"  {gated_s:.1f} s gated, {queued_s:.1f} s queued: {row.name} at {row.ready_s:.0f}")
    print("The most time that was neither service nor a wait for capacity:")
    for row in sorted(rows, key=lost_s, reverse=True)[:8]:
        print(
            f"  {lost_s(row):6.1f} s  {row.name}, ready at {row.ready_s:.0f} s, attempt "
            f"{row.timing.attempts} began at {row.ready_s + row.took_s - row.timing.service_s:.0f}"
            f" s and ran for {row.timing.service_s:.0f} s"
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
