"""The figures that only a run on many machines has."""

import pytest

from stoker.bench.analysis.phases import _machines
from stoker.bench.remote.watching import recovered_at
from stoker.bench.runs import Course, Sample, Struck, make_job
from stoker.bench.staging.usage import CPU_STATES


@pytest.mark.parametrize(
    ("absences", "back_at"),
    [
        ([], 140),
        ([(10, 20), (101, 155), (300, 310)], 155),
        ([(101, 120)], 140),
        ([(101, 141), (142, 170)], 170),
        ([(101, None)], None),
    ],
)
def test_a_member_has_recovered_once_it_is_sound_after_the_fault(absences, back_at):
    course = Course(job=make_job("smoke"), absences={"a": absences, "b": [(90, None)]})
    assert recovered_at(course, Struck("power", 100, 140, victims=["a", "host-0"])) == back_at
    assert recovered_at(course, Struck("power", 100, 140, victims=["host-0"])) is None


def test_each_machine_has_its_own_shares():
    def sample(at, steal):
        rates = dict.fromkeys(CPU_STATES, 0) | {"user": 1, "steal": steal, "idle": 3 - steal}
        counters = {f"machine {state}_s": rate * at for state, rate in rates.items()}
        counters |= {"machine sent_bytes": 2e6 * at, "machine disk_bytes": 0}
        return Sample(at, {"host": 0.5 * at}, {}, counters=counters)

    course = Course(job=make_job("smoke", ["run.warmup_s=10", "run.measure_s=20"]))
    for name, steal in ("well", 0), ("starved", 2):
        course.machine_samples[name] = [sample(at, steal) for at in range(0, 50, 5)]
    found = _machines(course)
    assert (found["well"]["steal"], found["starved"]["steal"]) == (0, 0.5)
    assert (found["well"]["cores"], found["well"]["sent_mb_per_s"]) == (4, 2)
    assert found["starved"]["cores_by_role"] == {"host": 0.5}
