"""Warms a simulation up once, and plays the rest of it in a fork for each variant of the code.

    tail -f VARIANTS | python experiments/cuts/forks.py SCENARIO OUT SEED SCALE AT_S [KEY=VALUE ...]

Each line of input is the path of a Python file that patches the running code. Its run is kept in a
folder of that name under OUT, for `why_late.py`. So every variant meets the very same fleet.
"""

import asyncio
import gc
import os
import runpy
import shutil
import sys
from pathlib import Path

import msgspec

from stoker.bench import harness
from stoker.bench.analysis.evidence import read_evidence
from stoker.bench.analysis.findings import examine
from stoker.bench.records import RowWriter
from stoker.bench.runs import make_job
from stoker.bench.staging.conductor import Conductor


def fork_for_each_variant(folders):
    loop = asyncio.get_running_loop()
    for line in sys.stdin:
        if os.fork():
            os.wait()
            continue
        asyncio._set_running_loop(loop)
        folders.append(folders[0].parent / Path(line.strip()).stem / "run-0")
        shutil.rmtree(folders[1].parent, ignore_errors=True)
        shutil.copytree(folders[0], folders[1])
        gc.unfreeze()
        for table in (each for each in gc.get_objects() if type(each) is RowWriter):
            table._folder, table._offset = folders[1] / "records", table._chunk_bytes
        gc.freeze()
        runpy.run_path(line.strip())
        return
    os._exit(0)


def main(scenario, out, seed, scale, at_s, *sets):
    job = make_job(scenario, sets, float(scale), seed=int(seed), sim=True)
    plan, folders, conduct = harness.WorkPlan(job.scenario), [Path(out, "warm")], Conductor.conduct

    def conduct_and_fork(self, *arguments):
        asyncio.get_running_loop().call_later(float(at_s), fork_for_each_variant, folders)
        return conduct(self, *arguments)

    Conductor.conduct = conduct_and_fork
    layout = harness.lay_out(job, plan, harness.SIM_CORES)
    course = harness._play(job, plan, layout, folders[0], print)
    (folders[1] / "course.json").write_bytes(msgspec.json.encode(course))
    findings = examine(course, read_evidence(course, folders[1] / "records"))
    harness.write_report(course, findings, folders[1].parent)
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
