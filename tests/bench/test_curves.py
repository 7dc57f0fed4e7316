import pytest
from click.testing import CliRunner

from stoker.bench.curves.rows import read_rows
from stoker.bench.curves.sweep import search_capacity
from stoker.cli.main import main
from tests.bench.tiny import write_tiny


@pytest.mark.parametrize("width", [1, 2, 5])
@pytest.mark.parametrize(("limit", "found"), [(9, None), (10, 10), (47, 40), (500, 100)])
def test_the_search_finds_the_last_load_that_holds(width, limit, found):
    assert search_capacity(lambda loads: [n <= limit for n in loads], 10, 100, 10, width) == found


def test_a_sweep_stores_rows_runs_each_once_and_can_be_drawn_again(tmp_path):
    results, run = tmp_path / "results.jsonl", CliRunner().invoke
    shared = [write_tiny(tmp_path), "--sim", "--set=run.measure_s=20", f"--out={tmp_path}"]
    shared.append("--set=kinds.0.tools.tests.seconds=30")
    for _ in range(2):
        done = run(main, ["sweep", *shared, "--sessions=1", "--run=aware", "--run=blind@1"])
        assert done.exit_code == 0, done.output
    assert [(row.point.policy, row.point.cap) for row in read_rows([results])] == [
        ("aware", None),
        ("blind", 1),
    ]
    assert run(main, ["plot", str(results), f"--out={tmp_path / 'a.svg'}"]).exit_code == 0
    assert "blind, cap 1" in (tmp_path / "a.svg").read_text()
    done = run(main, ["capacity", *shared, "--low=1", "--high=1", "--seeds=1"])
    assert "The capacity is at least 1 sessions" in done.output
    assert len(read_rows([results])) == 2
