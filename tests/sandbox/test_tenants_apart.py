"""No worker serves two tenants, and no two have one name that the app's import has made."""

import asyncio
import os

import psutil
import pytest

from stoker.sandbox.pool import room, teams
from tests.sandbox.rig import alive, forker_of, on, sandboxes, until, value

APP = """
import asyncio, contextvars, datetime, os, pathlib, random, secrets, tempfile, time, uuid
import pydantic, stoker
HERE = pathlib.Path(__file__).parent
def note(name):
    with open(HERE / name, "a") as file: file.write(".")
note("before")
{at_import}
note("after")
app = stoker.App("tenants")
TOKEN, _first = contextvars.ContextVar("token"), None

def answer(text): return [os.getpid(), str(eval(text))]

@app.tool
def alone(text: str) -> list: return answer(text)

@app.tool(shared=True)
async def together(text: str, wait_s: float = 0) -> list:
    await asyncio.sleep(wait_s)
    return answer(text)

@app.stateful
class Own:
    async def ask(self, text: str) -> list: return answer(text)

@app.stateful(shared=True)
class Shared:
    async def ask(self, text: str) -> list: return answer(text)
"""
WAYS = ["alone", "together", "Own.ask", "Shared.ask"]


def app_in(folder, at_import=""):
    (path := folder / "tenants_app.py").write_text(APP.format(at_import=at_import))
    return str(path)


async def ask(rig, way, tenant, text="0", name=""):
    rig.bind(session=(session := tenant + way + name))
    target = on(1, object_id=session) if "." in way else None
    return value(await rig.call(way, {"text": text}, target=target, tenant=tenant, session=session))


async def ask_all(rig, tenants, text):
    """What each tenant is told, in all ways at once."""
    asked = [(tenant, way) for tenant in tenants for way in WAYS]
    said = await asyncio.gather(*(ask(rig, way, tenant, text) for tenant, way in asked))
    return {(tenant, answer) for (tenant, _), (_, answer) in zip(asked, said, strict=True)}


def runs(folder):
    return [len((folder / name).read_text()) for name in ("before", "after")]


@pytest.mark.parametrize("way", ["together", "Shared.ask"])
async def test_a_shared_worker_serves_one_tenant(way, tmp_path):
    async with sandboxes(app=app_in(tmp_path)) as rig:
        asked = [(tenant, str(name)) for name in range(4) for tenant in ("", "a", "b")]
        said = await asyncio.gather(*(ask(rig, way, tenant, name=name) for tenant, name in asked))
    served = {(pid, tenant) for (pid, _), (tenant, _) in zip(said, asked, strict=True)}
    assert len(served) == len(dict(served)) == 3
    assert runs(tmp_path) == [1, 1]


async def test_a_later_tenant_s_idle_shared_workers_end_but_its_objects_stay(tmp_path, monkeypatch):
    monkeypatch.setattr(teams, "CREW_IDLE_S", 0)
    async with sandboxes(app=app_in(tmp_path)) as rig:
        (first, _), (held, _) = await ask(rig, "together", "a"), await ask(rig, "Shared.ask", "b")
        later, _ = await ask(rig, "together", "b")
        await until(lambda: not alive(later))
        assert alive(first) and alive(held)
        assert (await ask(rig, "together", "b"))[0] not in (first, later)


async def test_with_no_room_tenants_take_turns_beside_a_busy_one(tmp_path, monkeypatch):
    async with sandboxes(app=app_in(tmp_path, "DRAWN = uuid.uuid4()")) as rig:
        await ask(rig, "together", "first")
        held, _ = await ask(rig, "Shared.ask", "idle")
        its_forker = forker_of(held).pid
        rig.call("together", {"text": "0", "wait_s": 600}, tenant="busy")
        await ask(rig, "together", "busy")
        monkeypatch.setattr(room, "memory", lambda: [(1 << 40, 0)])
        said = await asyncio.gather(*(ask(rig, "together", each, "DRAWN") for each in "abc"))
        assert len({drawn for _, drawn in said}) == 3
        await until(lambda: not alive(held) and not alive(its_forker))


DRAWS = [
    "tempfile.mkdtemp(dir=HERE)",
    "tempfile.TemporaryDirectory(dir=HERE)",
    "tempfile.mktemp()",
    "uuid.uuid4()",
    "uuid.uuid1()",
    "secrets.token_hex()",
    "pydantic.create_model('M', at=(str, pydantic.Field(default_factory=secrets.token_hex)))().at",
    "random.random()",
    "random.randint(0, 1 << 60)",
    "random.Random().choices(range(99), k=20)",
    "f'job-{time.time()}'",
    "HERE / str(time.time_ns())",
    "datetime.datetime.now().strftime('%Y%m%d-%H%M%S-%f')",
    "{'folder': datetime.datetime.utcnow().isoformat()}",
    "(lambda pid: f'/tmp/{pid}')(os.getpid())",
]


@pytest.mark.parametrize("draw", DRAWS)
async def test_each_tenant_has_its_own_of_what_the_import_draws(draw, tmp_path):
    async with sandboxes(app=app_in(tmp_path, f"DRAWN = {draw}")) as rig:
        said = await ask_all(rig, ["", "a", "b"], "DRAWN")
    assert len(said) == len({drawn for _, drawn in said}) == 3
    assert runs(tmp_path) == [1, 3], "only what follows the draw is repeated, once for each"


@pytest.mark.parametrize(
    "at_import",
    [
        "with open(__file__): DRAWN = uuid.uuid4()",
        "DRAWN = uuid.uuid4(); time.sleep(0.05); import csv; FILE = open(__file__, 'rb', 0)",
        "FILE = open(__file__, 'rb', 0); DRAWN = uuid.uuid4()",
        "DRAWN = uuid.uuid4(); FILE = open(__file__, 'rb', 0)",
    ],
)
async def test_and_so_it_has_beside_what_cannot_be_forked(at_import, tmp_path):
    text = "DRAWN, 'FILE' not in globals() or FILE.read(3) == b'\\nim'"
    async with sandboxes(app=app_in(tmp_path, at_import)) as rig:
        said = await ask_all(rig, "abc", text)
    assert len({drawn for _, drawn in said}) == len(said)
    assert all(drawn.endswith("True)") for _, drawn in said)


async def test_one_tenant_causes_one_import(tmp_path):
    async with sandboxes(app=app_in(tmp_path, "DRAWN = tempfile.mkdtemp(dir=HERE)")) as rig:
        assert len(await ask_all(rig, "a", "DRAWN")) == 1
    assert runs(tmp_path) == [1, 1]


async def test_a_seed_gives_every_tenant_the_same_numbers(tmp_path):
    at_import = "random.seed(7); R = random.Random(8); uuid.uuid4()\n"
    at_import += "DRAWN = random.random(), R.random()"
    async with sandboxes(app=app_in(tmp_path, at_import)) as rig:
        assert len({drawn for _, drawn in await ask_all(rig, "ab", "DRAWN")}) == 1


@pytest.mark.parametrize(
    "at_import",
    [
        "import logging, multiprocessing; tempfile.gettempdir(); logging.warning('loaded')",
        "import numpy; R = numpy.random.default_rng()",
        "random.seed(7); DATA = [random.random(), random.Random(8).random()]",
        "BEGAN, PID = time.time(), os.getpid(); print(f'{datetime.datetime.now()}: started')",
    ],
)
async def test_an_import_that_makes_no_name_runs_once_for_all_tenants(at_import, tmp_path):
    async with sandboxes(app=app_in(tmp_path, at_import)) as rig:
        await ask_all(rig, "ab", "0")
    assert runs(tmp_path) == [1, 1]


@pytest.mark.parametrize("lost", ["its forker", "the origin", "the first forker"])
async def test_a_later_tenant_is_served_after_the_loss_of(lost, tmp_path):
    async with sandboxes(app=app_in(tmp_path, "DRAWN = uuid.uuid4()")) as rig:
        await ask(rig, "alone", "a")
        worker, _ = await ask(rig, "Own.ask", "b")
        await rig.until_no_worker_is_starting()
        line = psutil.Process(worker).parents()[1:4]
        family = [line[2], *line[2].children(recursive=True)]
        (victim := line[["its forker", "the origin", "the first forker"].index(lost)]).kill()
        await until(lambda: not alive(victim.pid))
        said = {(t, (await ask(rig, "Own.ask", t, "DRAWN", n))[1]) for n in "123" for t in "abc"}
        assert len({drawn for _, drawn in said}) == len(said)
    await until(lambda: not any(alive(process.pid) for process in family))


async def test_a_later_tenant_s_import_that_fails_is_tried_again(tmp_path):
    at_import = "DRAWN = uuid.uuid4(); assert not os.path.exists(HERE / 'down')"
    async with sandboxes(app=app_in(tmp_path, at_import)) as rig:
        (tmp_path / "down").touch()
        await ask(rig, "alone", "a")
        await rig.until_no_worker_is_starting()
        waiting = asyncio.create_task(ask(rig, "alone", "b"))
        await until(lambda: "import" in rig.ctx.warnings)
        os.remove(tmp_path / "down")
        assert (await waiting)[1] == "0"
