"""The commands that talk to a running cluster."""

import json
import re
import subprocess
import sys

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from stoker.cli.main import main
from stoker.cli.tokens import Interleaver
from stoker.client import Provisional
from stoker.cluster.configuration.configfile import write_config
from stoker.cluster.configuration.credentials import issue_certificates, tls_files
from stoker.cluster.configuration.layout import free_port
from stoker.protocol.deltas import Reasoning, ToolDelta
from tests.api.rig import TENANTS, TOKENS, running_aside


@pytest.fixture(scope="module")
def rig():
    with running_aside() as rig:
        yield rig


@pytest.fixture
def stoker(rig):
    def run(*args, code=0, input=None, **env):
        env = {"STOKER_URL": rig.url, "STOKER_TOKEN": None, **env}
        result = CliRunner().invoke(main, args, input, env, catch_exceptions=False)
        assert result.exit_code == code, result.output
        return result.stderr if code else result.stdout

    return run


def test_a_conversation(stoker):
    id = stoker("start", "echo").strip()
    stoker("send", id, "42")
    stoker("send", id, "--value", '{"n": 42}')
    stoker("send", id, "--file", "-", input=b"\xef\xbb\xbf[1,\r\n 2]\r\n")
    stoker("send", id, "bye")
    assert stoker("follow", id) == '42\n{"n":42}\n[1,2]\n3\n'
    *events, last = map(json.loads, stoker("follow", id, "--after", "1", "--json").splitlines())
    assert [event["seq"] for event in events] == [2, 3]
    assert last["result"] == json.loads(stoker("result", id)) == 3


def test_questions_and_their_answers(stoker):
    id = stoker("start", "survey").strip()
    where = re.match(rf"Where\?\nTo answer: stoker answer {id} (\S+) --", stoker("questions", id))[
        1
    ]
    assert "not a question's id" in stoker("answer", id, "1", "--value", '{"x": 0, "y": 0}', code=1)
    assert json.loads(stoker("questions", id, "--json"))["schema"]["required"] == ["x", "y"]
    assert "does not fit its type" in stoker("answer", id, where, "here", code=1)
    stoker("answer", id, where, "--value", '{"x": 1, "y": 2}')
    stoker("answer", id, where, "--file", "-", input='{"y": 2, "x": 1}')
    assert "another answer" in stoker("answer", id, where, "--value", '{"x": 0, "y": 0}', code=1)
    stoker("answer", id, re.search(r"3@\S+", stoker("questions", id))[0], "Because.")
    assert stoker("follow", id) == 'Where?\n{"x":1,"y":2}\nWhy?\n'


def test_dropping_events(stoker):
    id = stoker("start", "echo").strip()
    stoker("send", id, "one")
    stoker("send", id, "two")
    assert "has no event 9" in stoker("drop-events", id, "9", code=1)
    stoker("drop-events", id, "1")
    stoker("send", id, "bye")
    assert stoker("follow", id) == "two\n2\n"
    assert "after=1" in stoker("follow", id, "--after", "0", code=1)


def test_arguments_are_text_or_json(stoker):
    assert stoker("start", "same", "value=a:=b", "-f") == "a:=b\n"
    assert stoker("start", "same", "value:=[1]", "-f") == "[1]\n"
    assert stoker("start", "same", "--file", "-", "-f", input='{"value": true}') == "true\n"


def test_text_reaches_a_file_as_it_is(stoker):
    text = "a\x0c\x1b[1mb\rc"
    assert stoker("start", "same", f"value={text}", "--id", "exact", "-f") == text + "\n"
    assert stoker("result", "exact") == text + "\n"


def test_a_users_text_cannot_steer_the_terminal(stoker, monkeypatch):
    monkeypatch.setattr("click.testing._NamedTextIOWrapper.isatty", lambda _: True, raising=False)
    assert stoker("start", "same", "value=\x1b]0;x\x07", "-f") == "\\u001b]0;x\\u0007\n"
    assert "\x1b" not in stoker("start", "fail", "message=\x1b[2J", "--id", "esc", "-f", code=1)
    assert "ValueError: \\u001b[2J" in stoker("show", "esc")


def test_tokens_stay_off_stdout(stoker):
    printed = stoker("start", "talk", "prompt=hi", "--id", "talk", "-f", "--tokens")
    assert printed == stoker("result", "talk")


def test_calls_that_speak_at_once_are_not_interleaved():
    floor = Interleaver()
    pieces = [("a", 0, "one", 0), ("b", 0, "un", 0), ("a", 3, " two", 0.1), ("b", 2, " deux", 0.2)]
    pieces += [
        ("c", 0, "x", 0.3),
        ("c", 0, "eins", 0.4),
        ("b", 7, " trois", 1),
        ("b", 0, "again", 1),
    ]
    shown = "".join(floor.hear(Provisional(*piece), now) for *piece, now in pieces) + floor.clear()
    assert shown == "[a] one two\n[c] eins\n[b] un deux trois\n[b] again\n"


def test_reasoning_and_tool_calls_are_shown_apart_from_the_answer():
    deltas = (
        Reasoning("h"),
        Reasoning("m"),
        "so",
        ToolDelta(0, "c", "f", "{"),
        ToolDelta(0, "", "", "}"),
    )
    floor = Interleaver()
    shown = [floor.hear(Provisional.of("a", n, delta), 0) for n, delta in enumerate(deltas)]
    assert "".join(shown) == "[a] (thinks) hm\nso\n(calls f) {}"


def test_show_says_why(stoker):
    stoker("start", "team", "naps:=[[0],[0.3]]", "--id", "team", "-f")
    text = stoker("show", "team")
    assert json.loads(stoker("show", "team", "--json"))["turn"]["why"] in text
    assert "0.1.0*" in text
    assert "0.0.0" not in text
    assert "0.0.0" in stoker("show", "team", "--all")


def test_show_prints_a_sessions_messages(stoker):
    stoker("start", "echo", "--id", "mail")
    stoker("send", "mail", "--value", '{"a": [1]}')
    assert stoker("show", "mail", "--messages") == 'given   {"a":[1]}\n'
    assert json.loads(stoker("show", "mail", "--messages", "--json"))["value"] == {"a": [1]}


def test_listing_and_steering(stoker):
    for id in ("t-1", "t-2"):
        stoker("start", "echo", "--id", id, "--tenant", "t")
    assert stoker("close", "t-1") == "session t-1 is closed\n"
    listed = json.loads(stoker("list", "--tenant", "t", "--state", "closed", "--json"))
    assert [status["id"] for status in listed] == ["t-1"]
    assert len(stoker("list", "--tenant", "t", "--slowest").splitlines()) == 3
    stoker("resume", "t-2")
    stoker("cancel", "t-2")
    assert "is cancelled" in stoker("result", "t-2", code=1)


def test_status_and_drain(stoker):
    assert stoker("drain", "box-1") == "box-1 is drained\n"
    (line,) = [each for each in stoker("status", "--instances").splitlines() if "box-1" in each]
    assert "draining" in line
    stoker("drain", "box-1", "--undo")
    assert "no node named" in stoker("forget", "box-1", code=1)
    assert json.loads(stoker("status", "--json"))["app"] == "counter"


def test_errors_say_what_to_do(stoker, rig):
    assert "NAME=TEXT" in stoker("start", "same", "oops", code=2)
    assert "`value` is not valid JSON" in stoker("start", "same", "value:={", code=1)
    assert "NAME:=JSON" in stoker("start", "count", "to=3", code=1)
    assert "mirror" in stoker("start", "miror", code=1)
    assert "no session 'ghost'" in stoker("show", "ghost", code=1)
    assert "once" in stoker("send", "s", code=2)
    nobody = f"127.0.0.1:{free_port()}"
    assert "stoker dev" in stoker("status", "--timeout", "0", code=1, STOKER_URL=nobody)
    guarded = rig.call(rig.front(tenants=TENANTS))
    assert "STOKER_TOKEN" in stoker("list", code=1, STOKER_URL=guarded)
    stoker("list", STOKER_URL=guarded, STOKER_TOKEN=TOKENS["ann"])


@pytest.mark.parametrize("file", ["stoker-data/cluster.toml", "cluster.toml"])
def test_the_cluster_is_found_from_the_working_folder(stoker, rig, tmp_path, monkeypatch, file):
    host = replace(rig.ctx.node, http=rig.url.removeprefix("http://"))
    write_config(replace(rig.ctx.cluster, nodes=[host]), tmp_path / file)
    monkeypatch.chdir(tmp_path)
    assert "counter" in stoker("status", STOKER_URL=None)


def test_the_ca_comes_from_the_configuration_or_an_option(stoker, rig, tmp_path):
    issue_certificates(tls := tls_files(tmp_path), [])
    url = rig.call(rig.front(tls=tls))
    host = replace(rig.ctx.node, http=url.removeprefix("https://"))
    write_config(replace(rig.ctx.cluster, nodes=[host], tls=tls), path := tmp_path / "c.toml")
    stoker("list", "--config", str(path), STOKER_URL=f"127.0.0.1:{free_port()}")
    stoker("list", "--ca", tls.ca, STOKER_URL=url)
    assert "not trusted" in stoker("list", code=1, STOKER_URL=url)
    plain = url.replace("https", "http")
    assert "serve https?" in stoker("list", "--timeout", "0", code=1, STOKER_URL=plain)
    assert "cannot read a certificate" in stoker("list", "--ca", str(path), code=1)


def test_help_loads_no_heavy_library():
    script = "import sys, stoker.cli.main; print(*{'aiohttp', 'grpc', 'numpy'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == ""
