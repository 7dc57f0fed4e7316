"""A scenario small enough to work out by hand, and a way to write its records."""

import numpy as np

from stoker.bench.analysis.evidence import SessionRecords, row_type
from stoker.bench.analysis.figures import figures
from stoker.bench.analysis.findings import examine
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.records import (
    AGENT_SHIFT,
    DELIVERIES,
    ENDS,
    STARTS,
    VISITS,
    WHOLE,
    WORK,
    Seen,
    digest,
    step_id,
)
from stoker.bench.runs import Course, make_job
from stoker.bench.workload.reference import Reference

# The opening call prefills the brief (1 s) and decodes (0.5 s). An agent prefills its task
# (0.5 s) and decodes (0.5 s), then runs the tool (3 s). The closing call prefills 100 tokens of
# each of two agents (0.2 s) and decodes (0.5 s). So a turn's floor is 1.5 + 4 + 0.7 = 6.2 s.
TINY = """
name = "tiny"
seed = 1
run = { warmup_s = 0, measure_s = 100, drain_s = 100 }
sandboxes = { instances = 2, slots = 8 }
load = { sessions = 4, turns = 2, think_s = 10 }

[models]
instances = 2
slots = 8
cache_tokens = 200_000
block_tokens = 16
prefill_tokens_per_s = 1000
decode_ms_per_token = 10

[[kinds]]
name = "small"
share = 1
system_tokens = 300
tenant_tokens = 200
brief_tokens = 1000
task_tokens = 500
agents = 2
steps = 2
loop = ["model", "tests"]
output_tokens = 50
tools.tests = { stateful = true, seconds = 3, result_tokens = 400 }
"""

EPOCH = 1000.0


BATCHED = """models = { engine = "batched", instances = 2, slots = 8, cache_tokens = 200_000, \
block_tokens = 16, step_ms = 10, decode_ms_per_running = 1, decode_ms_per_k_context = 2, \
prefill_ms_per_k = 100, prefill_ms_per_k_per_k = 40 }"""
"""For `--set`: the same scenario on batched engines."""


def write_tiny(folder):
    (folder / "tiny.toml").write_text(TINY)
    return str(folder / "tiny.toml")


class Story:
    """Records of the tiny scenario, given in scenario seconds."""

    def __init__(self, folder, *sets, speed=1.0, ended_s=200.0):
        job = make_job(write_tiny(folder), sets, speed=speed)
        self.speed = speed
        self.course = Course(job=job, epoch_at=EPOCH, ended_at=EPOCH + ended_s / speed)
        self.deliveries, self.starts, self.ends, self.visits = [], [], [], []
        self.work = []

    def wall(self, at_s):
        return EPOCH + at_s / self.speed

    def see(self, event, step, at_s, value=0):
        self.visits.append((step, value, event, self.wall(at_s)))

    def deliver(self, step, at_s, value=7, incarnation=None, waited_s=0.0):
        incarnation = incarnation or step >> AGENT_SHIFT
        self.deliveries.append((step, value, incarnation, waited_s / self.speed, self.wall(at_s)))

    def start(self, step, at_s, instance=0, holder=0):
        self.starts.append((step, instance, holder, self.wall(at_s)))

    def run(self, step, at_s, for_s, instance=0, holder=0, cached=0, waited_s=0.0, finished=1):
        self.start(step, at_s, instance, holder)
        times = (
            waited_s / self.speed,
            for_s / self.speed,
            0,
            self.wall(at_s),
            self.wall(at_s + for_s),
        )
        self.ends.append((step, instance, holder, finished, not holder, cached, *times))

    def cost(self, at_s, for_s, prefilled, busy_s, step=0, instance=0, loaded=0):
        """What a request cost its model server. With no `step`, it only warmed a cache."""
        times = busy_s / self.speed, for_s / self.speed, self.wall(at_s), self.wall(at_s + for_s)
        self.work.append((step, instance, prefilled, loaded, *times))

    def answer(self, session, turn):
        planned, turns = WorkPlan(self.course.job.scenario).session(session)
        reference = Reference(planned, 4)
        return [digest(reference.answer(each)) for each in turns][turn]

    def turn(self, session, at_s, turn=0, gap_s=0.0, cached=0, asked_s=None):
        """A whole turn, accepted at `at_s`. Each step starts `gap_s` after it is issued."""

        def take(agent, position, issued_s, for_s, **details):
            step = step_id(session, turn, agent, position)
            self.run(step, issued_s + gap_s, for_s, **details)
            self.deliver(step, issued_s + gap_s + for_s)
            return issued_s + gap_s + for_s

        opening = step_id(session, turn)
        self.see(Seen.ASKED, opening, at_s if asked_s is None else asked_s)
        self.deliver(opening | WHOLE, at_s)
        called_s = take(0, 0, at_s, 1.5)
        for agent in (1, 2):
            returned_s = take(agent, 1, take(agent, 0, called_s, 1.0), 3.0, holder=1)
            self.deliver(
                step_id(session, turn, agent, WHOLE), returned_s, incarnation=opening >> AGENT_SHIFT
            )
        done_s = take(0, 1, returned_s, 0.7, cached=cached)
        self.see(Seen.ANSWERED, opening, done_s, self.answer(session, turn))

    def findings(self):
        tables = zip(
            (self.deliveries, self.starts, self.ends, self.visits, self.work),
            (DELIVERIES, STARTS, ENDS, VISITS, WORK),
            strict=True,
        )
        arrays = [np.array(rows, row_type(layout)) for rows, layout in tables]
        course = self.course
        return examine(course, SessionRecords(*arrays, course.skew_s, course.records_lost_at))

    def report(self):
        return figures(self.course, self.findings())

    def broken(self):
        return {name: count for name, count in self.report()["violations"].items() if count}
