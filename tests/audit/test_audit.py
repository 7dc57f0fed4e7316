"""A short audit on real processes, and forgeries of its record that each check must catch."""

import subprocess
import sys
from pathlib import Path

import pytest

from audit import checks, network, record, sabotage, suite
from audit.probes import PROBES
from audit.schedule import PROFILES
from tests.needs import cannot_run

ROOT = Path(__file__).parents[2]
SEED = 76
"""In its first 20 s this seed kills, pauses and cuts off nodes, and gives a member an old disk."""


def test_a_short_storm_breaks_no_promise_and_each_check_can_fail(etcd, tmp_path):
    if not network.available():
        cannot_run("its cuts need network namespaces")
    folder = tmp_path / "run"
    command = [sys.executable, "-m", "audit", "run", folder, "--seconds=20", "--users=8"]
    command += [f"--seed={SEED}"]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr

    entries = record.load(folder / "records")
    assert {"kill", "pause", "spoil"} <= {e["do"] for e in entries if e["kind"] == "fault"}
    assert any(entry["kind"] == "saw" and entry["replaying"] for entry in entries)
    forged = forgeries(entries)
    assert set(forged) == {check.__name__ for check in checks.CHECKS}
    for check in checks.CHECKS:
        assert any(check(checks.Record(entries + forged[check.__name__]))), check.__name__


@pytest.mark.parametrize("edits", [*sabotage.EDITS.values(), sabotage.HURRY, sabotage.DAWDLE])
def test_each_edit_of_the_product_still_fits(edits, tmp_path):
    source = Path(sabotage.changed(edits, tmp_path), "stoker")
    for file, _, new in edits:
        text = (source / file).read_text()
        assert new in text
        compile(text, file, "exec")
        # An edit that raises NameError would be "caught" with its safeguard never tried.
        undefined = ["check", "--isolated", "--target-version=py311", "--select=F821"]
        subprocess.run([sys.executable, "-m", "ruff", *undefined, source / file], check=True)


def test_a_run_that_never_tried_the_lease_is_inconclusive():
    jobs = {job.name: job for job in suite.JOBS}
    for name, count, word in (
        ("without-lease", 0, "INCONCLUSIVE"),
        ("without-lease", 10, "NOT CAUGHT"),
        ("ambushes", 0, "INCONCLUSIVE"),
    ):
        for how in "paused", "cut off":
            passed, words = suite.verdict(jobs[name], 0, f"3, {count} {how} holders overtaken")
            assert not passed and words.startswith(word)


def test_the_suite_names_only_what_exists():
    jobs = suite.jobs("older")
    assert len({job.name for job in jobs}) == len(jobs)
    for job in jobs:
        command, *words = job.arguments.split()
        if command == "probe":
            names, _, without = " ".join(words).partition(" --without ")
            assert set(names.split()) <= PROBES.keys() and without in ("", *sabotage.EDITS)
        else:
            assert words[words.index("--profile") + 1] in PROFILES
            assert set(job.must_break) <= {check.__name__ for check in checks.CHECKS}


@pytest.mark.parametrize(
    ("must_break", "code", "output", "passes"),
    [
        ((), 0, "all 31 checks hold", True),
        ((), 1, "  BROKEN a claim: 1, not 2", False),
        ((), 1, "Traceback", False),
        (("one_holder",), 1, "BROKEN one_holder: 3", True),
        (("one_holder",), 1, "BROKEN all_finish: 1", False),
        (("one_holder",), 0, "all 31 checks hold", False),
    ],
)
def test_a_verdict(must_break, code, output, passes):
    assert suite.verdict(suite.Job("job", "", must_break), code, output)[0] == passes


@pytest.mark.parametrize(
    ("code", "output", "passes"),
    [
        (1, "BROKEN slow: 1", True),
        (-9, "BROKEN slow: 1", False),
        (1, "BROKEN slow: 1\nBROKEN one_value: 1", False),
        (0, "all 31 checks hold", False),
        (1, "Traceback", False),
    ],
)
def test_a_job_with_a_known_issue_must_show_that_and_nothing_else(code, output, passes):
    assert suite.verdict(suite.Job("job", "", known=("slow",)), code, output)[0] == passes


def forgeries(entries):
    """For each check, entries that would break its promise."""
    end = entries[-1]["t"] + 1

    def first(kind, test=lambda entry: True):
        return next(entry for entry in entries if entry["kind"] == kind and test(entry))

    def like(entry, **changes):
        return {**entry, "t": end, **changes}

    dependent = first("saw", lambda e: e["after"] and "#!" not in e["value"])
    other = record.label_of(dependent["value"]) + "#other"
    begin = first("begin", lambda e: not e["object"])
    method = first("begin", lambda e: e["object"])
    event = first("event", lambda e: "answer" in e["value"])
    opening = first("reply", lambda e: e["op"] == "open" and e["status"] == 200)
    status = opening["body"]
    race = first("race", lambda e: e["op"] == "send" and e["status"] == 200)
    began = {e["value"]: e["t"] for e in entries if e["kind"] == "begin" and not e["object"]}
    brief = {
        e["value"]
        for e in entries
        if e["kind"] == "made" and 0.25 <= e["t"] - began.get(e["value"], 0) <= 2
    }
    short = first("saw", lambda e: e["value"] in brief and not e["after"] and not e["replaying"])
    members = first("run")["ledgers"][0]
    return {
        "one_value": [like(dependent, value=other)],
        "real_value": [like(dependent, value="nobody/1#made")],
        "majority_first": [{"kind": "out", "name": m, "since": 0, "t": end} for m in members[:2]],
        "same_replay": [like(dependent, run="another", value=other)],
        "not_made_again": [like(begin, value=other)],
        "dependencies_first": [like(begin, value=other, inputs=[])],
        "no_stray_failure": [like(dependent, value="s0/1#!Unavailable")],
        "stable_keys": [like(begin, key="another")],
        "same_prompt": [like(first("asked"), digest="another")],
        "one_holder": [like(method, kind="tick", instance="another")],
        "one_call_at_a_time": [like(method, value=other), like(method, kind="tick", t=end + 1)],
        "leftovers_end": [
            like(method, value=other, pid=0),
            like(method, kind="leftover", how="thread", t=end + 1),
        ],
        "right_state": [like(method, state=["left#behind"])],
        "same_events": [like(event, at=0)],
        "events_in_order": [like(event, seq=10_000)],
        "real_tokens": [like(event, kind="tokens", offset=0, text="another#0")],
        "agents_own_their_calls": [
            like(begin, kind="given", label=record.label_of(dependent["value"]))
        ],
        "families_end_in_order": [like(event, seq=10_000, value={"from": "a", "left": "a"})],
        "each_message_once": [like(event, seq=10_000)],
        "one_opening": [like(opening, rival=99)],
        "never_back_in_time": [like(opening, since=end)],
        "expected_replies": [like(opening, op="send", status=429)],
        "right_ending": [like(opening, body={**status, "state": "parked"})],
        "right_version": [
            like(opening, session=event["session"], body={**status, "version": "2", "events": 0})
        ],
        "tenants_apart": [like(opening, op="trespass")],
        "complete_lists": [
            like(first("list"), tenant=status["tenant"], listed={}, complete=True, since=end)
        ],
        "idempotent_chats": [like(first("chat"), misuse=True, status=200)],
        "replies_agree": [like(race, op="open", status=429, shown=None, since=end)],
        "refusals_are_final": [like(race, status=400, shown=None, since=end)],
        "all_finish": [like(first("phase"), stuck=1)],
        "short_steps_on_time": [
            like(first("run"), profile="crowd"),
            *[like(short, since=1)] * len(brief),
        ],
        "no_node_exits": [like(begin, kind="exit", name="host-0", code=1)],
    }
