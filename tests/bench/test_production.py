"""The keys of the production path: viewers, tokens, tools on offer, and old sessions."""

import json
import subprocess

import pytest
from msgspec.structs import replace

from stoker.bench.planning.plan import WorkPlan
from stoker.bench.runs import make_job
from stoker.bench.users.viewer import Viewer
from tests.bench.test_runs import STOKER, answers, assert_clean, simulate
from tests.bench.tiny import BATCHED, write_tiny

KEYS = [
    *("models.adapter=vllm", "models.source_text=true", "sandboxes.source_text=true"),
    *("load.secure=true", "load.watched=1", "kinds.0.offered_tools=12"),
    *("kinds.0.history_tokens=2000", "kinds.0.output_tokens=100"),
]


@pytest.mark.parametrize("engine", [[], [BATCHED]], ids=["lane", "batched"])
def test_every_reply_is_shown_whole_and_on_time(tmp_path, engine):
    simulate(tmp_path, *engine, *KEYS)
    report = assert_clean(tmp_path / "out")
    assert report["live_text"]["replies"] > 10
    assert report["live_text"]["not_live"] == 0
    assert 0 < report["token_lag_ms"]["p50"] < 20
    assert report["first_step_s"]["p50"] < report["first_token_s"]["p50"] < report["turn_s"]["p50"]
    assert report["time"]["preparing_s"]["history"]["max"] > 0


def test_a_viewer_of_one_agent_gets_three_of_a_turns_four_replies(tmp_path):
    shown = {}
    for watch in ("all", "one"):
        report = simulate(tmp_path, *KEYS, f"load.watch={watch}", "load.think_s=0", "load.turns=1")
        shown[watch] = report["live_text"]["replies"]
    assert shown["one"] / shown["all"] == pytest.approx(3 / 4, abs=0.06)


@pytest.mark.parametrize("style", ["restarting", "openai-agents", "langgraph", "pydantic-ai"])
def test_the_style_changes_no_answer(tmp_path, style):
    simulate(tmp_path, *KEYS)
    plain = answers(tmp_path / "out")
    simulate(tmp_path, *KEYS, f"kinds.0.style={style}")
    assert_clean(tmp_path / "out")
    styled = answers(tmp_path / "out")
    assert len(shared := plain.keys() & styled.keys()) > 4
    assert all(plain[turn] == styled[turn] for turn in shared)


def test_agents_that_are_passed_the_planners_chat_need_no_brief_of_their_own(tmp_path):
    simulate(tmp_path, *KEYS, "kinds.0.style=children")
    report = assert_clean(tmp_path / "out")
    assert report["cache_hit_rate"] > 0.5
    job = make_job(write_tiny(tmp_path), ["kinds.0.style=children"])
    planner, agent, _ = next(WorkPlan(job.scenario).session(0)[1]).agents
    assert agent.steps[0].prompt_tokens == planner.steps[0].prompt_tokens + 50 + 500


def test_stored_sessions_are_made_old_and_take_no_turns(tmp_path):
    report = simulate(tmp_path, *KEYS, "load.stored=5")
    assert (report["stored_sessions"], report["live_sessions"]) == (5, 4)
    assert max(session for session, _ in answers(tmp_path / "out")) < 100


def test_stored_sessions_may_have_a_shorter_history(tmp_path):
    sets = ["kinds.0.history_tokens=5000", "load.stored=1", "load.stored_tokens=250"]
    plan = WorkPlan(make_job(write_tiny(tmp_path), sets).scenario)
    live, stored = (next(plan.session(n)[1]).agents[0].steps for n in (0, plan.stored()[0]))
    assert [step.tokens for step in stored[1::2]] == [250]
    assert sum(step.tokens for step in live[1::2]) == 5000


def test_a_history_comes_before_the_same_work(tmp_path):
    new, old = (
        WorkPlan(make_job(write_tiny(tmp_path), [f"kinds.0.history_tokens={tokens}"]).scenario)
        for tokens in (0, 5000)
    )
    first, (_, then, _) = next(new.session(0)[1]), old.session(0)[1]
    assert then.agents[1:] == first.agents[1:]
    grown = then.agents[0].steps[0].prompt_tokens - first.agents[0].steps[0].prompt_tokens
    assert grown == pytest.approx(5000, rel=0.02)
    assert not old.session(4)[0].has_history  # It is opened during the run.


@pytest.mark.parametrize(
    "spoil",
    [
        lambda piece: [],
        lambda piece: [piece, piece],
        lambda piece: [replace(piece, text=piece.text[:-1] + "\0")],
    ],
    ids=["lost", "repeated", "changed"],
)
def test_a_spoilt_piece_is_wrong_text(tmp_path, monkeypatch, spoil):
    show = Viewer.show

    def show_spoilt(viewer, piece):
        for each in spoil(piece) if piece.offset == 40 and piece.label == "agent-1" else [piece]:
            show(viewer, each)

    monkeypatch.setattr(Viewer, "show", show_spoilt)
    report = simulate(tmp_path, *KEYS, "models.decode_ms_per_token=200")
    assert report["violations"]["wrong_text"] > 0
    assert report["violations"]["wrong_answer"] == 0


def test_another_agents_text_is_wrong_text(tmp_path, monkeypatch):
    show, swapped = Viewer.show, {"agent-1": "agent-2", "agent-2": "agent-1"}

    def show_swapped(viewer, piece):
        show(viewer, replace(piece, label=swapped.get(piece.label, piece.label)))

    monkeypatch.setattr(Viewer, "show", show_swapped)
    report = simulate(tmp_path, *KEYS)
    assert report["violations"]["wrong_text"] > 0
    assert report["live_text"]["not_live"] > 0


def test_late_text_makes_a_run_invalid(tmp_path, monkeypatch):
    def made_earlier(kit, tag, key, offset, at):
        kit.recorder.made.add(int(tag, 16), key ^ offset if offset else 0, at - 0.3)

    monkeypatch.setattr("stoker.bench.kit.Kit.record_made", made_earlier)
    (reason,) = simulate(tmp_path, *KEYS)["invalid"]
    assert reason.startswith("live text was 3")


@pytest.mark.parametrize("hidden", ["", "agent-1"])
def test_a_fault_does_not_excuse_text_that_is_never_shown(tmp_path, monkeypatch, hidden):
    show = Viewer.show
    monkeypatch.setattr(Viewer, "show", lambda it, piece: piece.label == hidden or show(it, piece))
    kill = "faults=[{at_s=15, do='kill', target='host', for_s=5}]"
    assert simulate(tmp_path, *KEYS, kill)["valid"] == (not hidden)


def test_text_that_is_never_shown_makes_a_run_invalid(tmp_path, monkeypatch):
    monkeypatch.setattr(Viewer, "show", lambda viewer, piece: None)
    report = simulate(tmp_path, *KEYS)
    assert report["live_text"]["not_live"] == report["live_text"]["replies"] > 0
    assert report["token_lag_ms"]["p50"] > 1000
    assert not report["valid"]


@pytest.mark.parametrize("how", ["tools.tests.runs_in=process", "style=gateway"])
def test_on_real_processes(tmp_path, etcd, how):
    """A busy machine may make the text late, but never wrong."""
    sets = [*KEYS, "run.measure_s=1", "load.think_s=0", "models.prefill_tokens_per_s=20000"]
    options = [f"--set={each}" for each in (*sets, f"kinds.0.{how}")]
    subprocess.run([*STOKER, "bench", write_tiny(tmp_path), *options, "--out", tmp_path / "out"])
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    assert report["turns"]["finished"] == report["turns"]["asked"] > 0
    assert not any(report["violations"].values())
    assert report["token_lag_ms"]["p50"] is not None
    assert report["time"]["roles"]["models"]["processes"] == 1
