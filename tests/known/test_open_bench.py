"""Open bugs of the benchmark's harness."""

import pytest

from stoker.bench.analysis.evidence import read_evidence
from stoker.bench.records import Recorder
from stoker.bench.runs import ClockOffset, Course, make_job
from tests.known.test_fairness import known


@known("a machine's clock is taken to stop drifting at its last good reading")
def test_a_clocks_drift_goes_on_after_its_last_reading(tmp_path):
    def ahead_s(at):
        return 30e-6 * (at - 1000)

    Recorder(tmp_path / "far").starts.add(0, 0, 0, 2600 + ahead_s(2600))
    readings = [ClockOffset(at + ahead_s(at), ahead_s(at), 0.001) for at in range(1000, 2001, 10)]
    course = Course(job=make_job("smoke"), ended_at=2700, clocks={"far": readings}, skew_s=0.007)
    [started_at] = read_evidence(course, tmp_path).starts["at"]
    assert started_at == pytest.approx(2600, abs=course.skew_s)
