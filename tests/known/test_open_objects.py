"""Open bugs of objects and values."""

import asyncio
import mimetypes
import subprocess
import tempfile
from contextlib import suppress

import pytest

import stoker
from stoker.errors import BadRequest, StokerError
from stoker.protocol.outcomes import OK
from stoker.workflow.objects.lifecycle import Lifecycle
from tests.engines.mock import DONE, ask, delta, engine_on, said, streamed
from tests.host.rig import simulated
from tests.host.test_generations import ONE, forget_deletions, host, rq
from tests.sandbox.rig import on, sandboxes, step, value
from tests.sandbox.test_import_and_objects import THREAD
from tests.sandbox.test_tenants_apart import app_in, imports
from tests.workflow.objects import finish
from tests.workflow.processes import nodes, source, write
from tests.workflow.test_exact_snapshots import Box


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


REMEMBERS = """import mimetypes, stoker
app = stoker.App("remembers")
@app.stateful
class Types:
    def learn(self) -> None: mimetypes.add_type("text/odd", ".odd-one")
    def ask(self) -> str | None: return mimetypes.guess_type("a.odd-one")[0]
"""


@open_bug("a library's private state ends with each call of a plain class")
async def test_what_a_library_remembers_lasts_or_is_refused(tmp_path):
    (tmp_path / "remembers.py").write_text(REMEMBERS)
    async with sandboxes(app=str(tmp_path / "remembers.py")) as rig:
        rig.bind()
        first = await rig.call("Types.learn", target=on(0))
        second = await rig.call("Types.ask", target=on(1, first))
    assert not first.state or value(second) == "text/odd"


@open_bug("Python is not told what a script runs")
def test_a_temporary_path_that_a_script_has_named_is_refused(tmp_path, monkeypatch):
    (script := tmp_path / "script").write_text(f"mktemp {tmp_path}/job.XXXXXX")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    held = finish((lifecycle := Lifecycle(Box)).open(None, dict))
    held.instance.it = subprocess.check_output(["sh", script], text=True)
    with suppress(BadRequest):
        assert not finish(lifecycle.snapshot(held))


@open_bug("each worker repeats an import that leaves something open")
async def test_a_new_worker_does_not_reset_the_apps_data(tmp_path):
    app = app_in(tmp_path, f"{THREAD}; open(HERE / 'rows', 'w').close()")
    async with sandboxes(app=app, slots=1) as rig:
        value(await rig.call("alone", {"text": "note('rows')"}))
        for n in range(imports(tmp_path) + 6):  # More workers end than can have been ready.
            await rig.call("alone", {"text": "os.chdir('/')"}, session=str(n))
    assert (tmp_path / "rows").read_text()


@open_bug("a rehearsal runs every call in one process")
def test_a_rehearsal_forgets_a_librarys_state_as_a_cluster_does(rehearse):
    app = stoker.App("remembers")

    @app.stateful
    class Types:
        def learn(self) -> None:
            mimetypes.add_type("text/odd", ".odd-one")

        def knows(self) -> bool:
            return ".odd-one" in mimetypes.types_map

    @app.agent
    async def main() -> bool:
        await (types := Types()).learn()
        return await types.knows()

    assert rehearse(app, main).result is False


@open_bug("shared objects run in one process, with one copy of each library")
async def test_a_shared_object_does_not_see_what_another_taught_a_library(tmp_path):
    source = REMEMBERS.replace("stateful", "stateful(shared=True)").replace("def ", "async def ")
    (tmp_path / "remembers.py").write_text(source)
    async with sandboxes(app=str(tmp_path / "remembers.py")) as rig:
        rig.bind()
        await rig.call("Types.learn", target=on(0))
        other = await rig.call("Types.ask", target=on(0, object_id="other"))
    assert value(other) is None


@open_bug("before rules 3, a key names only the call's place in its session")
async def test_an_old_sessions_different_calls_have_different_keys(tmp_path):
    async with sandboxes(app=app_in(tmp_path)) as rig:
        keys = set()
        for number in 1, 2:
            run = step("alone", {"text": f"stoker.step().key  # {number}"}, key="same place")
            run.work.rules, run.fingerprint = 2, number
            keys.add(value(await rig.start(run))[1])
    assert len(keys) == 2


@open_bug("a shard remembers a bounded number of deletions")
@simulated(**ONE)
async def test_a_request_that_was_held_for_long_does_not_reach_a_reused_id(c, monkeypatch):
    late = rq.Send("s", "default", "late", b'"for the deleted session"')
    await forget_deletions(c, monkeypatch)
    (answer,) = await asyncio.gather(host(c).ask(late), return_exceptions=True)
    assert isinstance(answer, StokerError)


@open_bug("a trusted stream has no proof that all of its pieces came")
async def test_a_trusted_stream_that_lost_a_piece_is_not_committed():
    lossy = streamed(delta(content="1"), delta("stop", content="3"), DONE)
    async with engine_on(lossy) as (engine, _):
        result = await ask(engine, on_text=lambda _: None)
    assert result.status is not OK


@open_bug("the setting is believed, so an old vLLM's aborted reply looks whole")
async def test_aborted_tool_calls_are_not_committed_from_a_server_set_as_openai():
    cut = {"id": "1", "type": "function", "function": {"name": "pay", "arguments": '{"sum": 1'}}
    async with engine_on(said(None, "tool_calls", tool_calls=[cut])) as (engine, _):
        result = await ask(
            engine, b'{"tools": [{"type": "function", "function": {"name": "pay"}}]}'
        )
    assert result.status is not OK


@open_bug("the check of the import knows a name from numpy by its digits")
async def test_tenants_do_not_share_letters_that_numpy_drew_at_import(tmp_path):
    app = app_in(tmp_path, "import numpy; NAME = ''.join(numpy.random.choice([*'abcd'], 40))")
    async with sandboxes(app=app) as rig:
        one, other = [await rig.call("alone", {"text": "NAME"}, tenant=it) for it in "ab"]
    assert other.status is not OK or value(one)[1] != value(other)[1]


@open_bug("the reading of a slot cannot be watched, so the object parks as it loads")
def test_a_slot_whose_class_is_gone_parks_only_the_call_that_uses_it(tmp_path):
    slots = "__slots__ = ('doc',)"
    with nodes(1) as [node]:
        write(tmp_path, main=source("class Doc: pass", slots, "self.doc = Doc()"))
        _, state = node.run(tmp_path, "a")
        write(tmp_path, main=source("", slots, "return x and self.doc"))
        assert node.run(tmp_path, [0], state)[0] == [0]
