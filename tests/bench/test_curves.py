import pytest
from click.testing import CliRunner

from stoker.bench.curves.capacity import loads_between, search_capacity, shortfalls
from stoker.bench.curves.contest import at_their_best, contests
from stoker.bench.curves.points import Contender, Grid, read_contender
from stoker.bench.curves.rows import Point, RunRow, append_rows, read_rows
from stoker.bench.curves.tables import tabulate
from stoker.cli.main import main
from tests.bench.tiny import write_tiny


def row(policy="aware", p99=1.0, seed=1, cap=None, sets=(), mode="sim", **figures):
    where = {"scenario": "s", "sessions": 100, "scale": 1, "speed": 1, "mode": mode}
    usual = {"sound": True, "unfinished": 0, "refusals": 0, "cache_hit_rate": 1}
    usual |= {"slowdown_p50": 1, "slowdown_p99": p99, "slowdown_p999": p99, "short_p99": 1}
    usual |= {"short_p99_warm": 1, "turns_per_hour": 1000, "p99_by_kind": {"a": p99}}
    point = Point(policy=policy, cap=cap, seed=seed, sets=sets, **where)
    return RunRow(point=point, **usual | figures)


@pytest.mark.parametrize(
    ("figures", "reason"),
    [
        ({"p99": 1.2, "slowdown_p999": 3.59, "short_p99_warm": 3, "turns_per_hour": 950}, None),
        ({"p99_by_kind": {"a": 1, "b": 1.3, "c": None}}, "slowdown.p99 of b is 1.3, over 1.2"),
        ({"slowdown_p999": 3.7}, "slowdown.p999 is 3.7, over 3.6"),
        ({"p99": 8, "slowdown_p999": 24, "slowdown_limit": 8}, None),
        ({"short_p99_warm": 3.1}, "short_steps.p99_warm is 3.1, over 3"),
        ({"short_p99": 9}, None),
        ({"turns_per_hour": 949}, "turns_per_hour is 94.9% of pooled's"),
        ({"engine": "batched", "short_p99": 3, "short_p99_warm": 10}, None),
        ({"engine": "batched", "short_p99": 3.1}, "short_steps.p99 is 3.1, over 3"),
        ({"engine": "batched", "short_p99_warm": 11}, "short_steps.p99_warm is 11, over 10"),
    ],
)
def test_each_rule_of_capacity(figures, reason):
    found = shortfalls(row(**figures), row("pooled", short_p99_warm=5))
    assert list(found) == ([reason] if reason else [])


def test_loads_go_up_by_two_percent():
    assert loads_between(10_000, 10_700) == [10_000, 10_200, 10_404, 10_612]
    assert loads_between(1, 3) == [1, 2, 3]
    assert loads_between(10, 35, 10) == [10, 20, 30]


@pytest.mark.parametrize("width", [1, 2, 5])
@pytest.mark.parametrize(("fails", "found"), [(10, None), (20, 10), (50, 40), (0, 100)])
def test_capacity_ends_at_the_first_load_that_fails_though_larger_ones_hold(width, fails, found):
    loads = range(10, 101, 10)
    assert search_capacity(lambda probes: [n != fails for n in probes], loads, width) == found


def verdict(*rows):
    (contest,) = contests(rows)
    (found,) = contest.verdicts
    return found


def test_the_best_peer_has_the_lowest_median_of_any_cap_and_settings():
    tuned = ("cluster.peer_options.threshold=8",)
    rows = [row("aware", p99, seed) for seed, p99 in enumerate([1, 2, 50])]
    rows += [row("sticky", p99, seed) for seed, p99 in enumerate([1, 9, 9])]
    rows += [row("blind", 7, seed, cap=5) for seed in range(3)]
    rows += [row("sglang", 6, seed, sets=tuned, short_p99=4) for seed in range(3)]
    rows += [row("pooled", 1, seed) for seed in range(3)]
    rows += [row("vllm-sticky", 1, 0), row("blind", 1, 0, sound=False)]
    found = verdict(*rows)
    assert (found.best.name, found.factor) == (f"sglang {tuned[0]}", 3)
    assert found.best_prompt.name == "blind, cap 5"
    assert "3.50 on blind, cap 5, the best that keeps short steps" in tabulate(contests(rows))


@pytest.mark.parametrize("other", [{"sets": ("models.slots=1",)}, {"mode": "real"}])
def test_a_peer_on_other_hardware_or_in_another_mode_is_no_rival(other):
    assert [each.verdicts for each in contests([row(), row("sticky", **other)])] == [[], []]


@pytest.mark.parametrize(
    ("figures", "outcome", "unmet"),
    [
        ({"p99": 5, "short_p99": 3, "turns_per_hour": 970, "slowdown_p999": 21}, "beats", []),
        ({"p99": 9.6}, "ties", []),
        ({"p99": 10.4}, "ties", []),
        ({"p99": 10.6}, "loses", []),
        ({"p99": 5, "short_p99": 3.1}, "misses", ["short steps"]),
        ({"p99": 5, "turns_per_hour": 969}, "misses", ["throughput"]),
        ({"p99": 5, "slowdown_p999": 21.1}, "misses", ["p999"]),
    ],
)
def test_beating_the_best_peer(figures, outcome, unmet):
    found = verdict(row(**figures), row("sticky", 10, slowdown_p999=20))
    assert (found.outcome, found.unmet) == (outcome, unmet)


def test_stored_rows_are_compared(tmp_path):
    rows = [row(p99=2), row("sticky", 8), row(p99=4, mode="real"), row("sglang", 2, mode="real")]
    append_rows(tmp_path / "rows.jsonl", [*rows, row("blind", sound=False)])
    output = CliRunner().invoke(main, ["compare", str(tmp_path / "rows.jsonl")]).output
    assert "beats the best peer in 1 of 2, ties in 0, misses a condition in 0 and loses" in output
    assert "factors is 1.41, and the worst is 0.50" in output
    assert "1 of 5 runs" in output


def test_each_peer_is_kept_at_its_best_of_the_choices_that_ran_on_most_seeds():
    tierless, tuned = ("models.host_cache_tokens=0",), ("cluster.peer_options.a=1",)
    rows = [row("smg", p99, seed) for seed, p99 in enumerate([1, 9, 9])]
    best = [row("smg", p99, seed, cap=5, sets=tuned) for seed, p99 in enumerate([2, 3, 50])]
    rows += [row("smg", 1, cap=6), *(row("smg", 1, n, cap=7, sound=bool(n)) for n in range(3))]
    apart = [row("smg", 70, sets=tierless), row("smg", 80, mode="real"), row("sticky", 90)]
    assert at_their_best(rows + best + apart) == best + apart


@pytest.mark.parametrize(
    ("options", "panels", "capped"),
    [([], 6, True), (["--only=throughput"], 2, True), (["--only=slowdown", "--best"], 2, False)],
)
def test_each_setup_of_a_scenario_has_its_own_panels(tmp_path, options, panels, capped):
    rows = [row(), row("sticky", cap=5, sets=("run.drain_s=1",)), row(sets=("models.slots=1",))]
    append_rows(tmp_path / "rows.jsonl", rows)
    command = ["plot", str(tmp_path / "rows.jsonl"), f"--out={tmp_path / 'a.svg'}", *options]
    assert CliRunner().invoke(main, command).exit_code == 0
    chart = (tmp_path / "a.svg").read_text()
    assert chart.count('<g id="axes_') == panels
    assert chart.count("models.slots=1") == panels / 2
    assert ("sticky, cap 5" in chart) == capped


def test_a_cap_may_be_a_multiple_of_the_turns_at_the_roofline(tmp_path):
    entered = [read_contender(text) for text in ("sticky@2x", "sglang@7 a=1", "pooled")]
    assert entered[1] == Contender("sglang", 7, None, ("cluster.peer_options.a=1",))
    points = Grid(write_tiny(tmp_path), ["load.turns=1"], working_turns=5.1).points(
        entered, [4], [1]
    )
    assert [(point.label, point.cap, point.mode) for point in points] == [
        ("sticky, cap 2x", 11, "real"),
        ("sglang, cap 7", 7, "real"),
        ("pooled", None, "sim"),
    ]


@pytest.mark.parametrize(
    "option",
    [
        *(f"--run=sticky@{cap}" for cap in ("0", "x", "1.5", "nanx", "-1x")),
        *("--run=nope", "--run="),
        *(f"--seeds={seeds}" for seeds in ("3-1", "1-", "-1", "", "0-9223372036854775807")),
    ],
)
def test_a_bad_sweep_starts_nothing(tmp_path, option):
    done = CliRunner().invoke(main, ["sweep", "smoke", "--sessions=1", option, f"--out={tmp_path}"])
    assert done.exit_code and "Error: " in done.output
    assert not any(tmp_path.iterdir())


def test_a_run_that_fails_does_not_stop_the_sweep(tmp_path):
    options = ["--sim", "--set=run.measure_s=20", "--sessions=1", f"--out={tmp_path}"]
    done = CliRunner().invoke(
        main, ["sweep", write_tiny(tmp_path), *options, "--run=sglang", "--run=blind"]
    )
    assert done.exit_code == 1
    assert "a peer is a real router" in done.output
    assert [row.point.policy for row in read_rows([tmp_path / "results.jsonl"])] == ["blind"]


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
    assert [row.point.policy for row in read_rows([results])] == ["aware", "blind", "pooled"]
