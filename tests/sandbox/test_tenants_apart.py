"""Tenants share the app's import, and a worker only if the app says so."""

import asyncio

import pytest

from stoker.cluster import admin
from stoker.cluster.configuration.configfile import read_config
from stoker.cluster.machine.tenants import TenantWatch
from stoker.config import TenantConfig
from stoker.errors import ConfigError
from stoker.protocol.outcomes import Retry
from stoker.sandbox.node import open_sandboxes
from stoker.sandbox.pool import crew, room
from tests.sandbox.rig import Rig, alive, failure, on, sandboxes, until, value

APP = """
import asyncio, datetime, os, pathlib, random, secrets, tempfile, time, uuid
import pydantic, stoker
HERE = pathlib.Path(__file__).parent
def note(name):
    with open(HERE / name, "a") as file: file.write(".")
note("imports")
{at_import}
app = stoker.App("tenants", tenants_share_import={declared})

def answer(text): return [os.getpid(), str(eval(text))]

@app.tool
def alone(text: str) -> list: return answer(text)

@app.tool(shared={shared!r})
async def together(text: str, wait_s: float = 0) -> list:
    await asyncio.sleep(wait_s)
    return answer(text)

@app.stateful
class Own:
    async def ask(self, text: str) -> list: return answer(text)

@app.stateful(shared={shared!r})
class Shared:
    async def ask(self, text: str) -> list: return answer(text)
"""
WAYS = ["alone", "together", "Own.ask", "Shared.ask"]


def app_in(folder, at_import="", declared=False, shared=True):
    source = APP.format(at_import=at_import, declared=declared, shared=shared)
    (path := folder / "tenants_app.py").write_text(source)
    return str(path)


async def ask(rig, way, tenant, text="0", name=""):
    rig.bind(session=(session := tenant + way + name))
    target = on(1, object_id=session) if "." in way else None
    return value(await rig.call(way, {"text": text}, target=target, tenant=tenant, session=session))


async def ask_all(rig, tenants, text, ways=WAYS):
    """What each tenant is told, in all ways at once."""
    asked = [(tenant, way) for tenant in tenants for way in ways]
    said = await asyncio.gather(*(ask(rig, way, tenant, text) for tenant, way in asked))
    return {(tenant, answer) for (tenant, _), (_, answer) in zip(asked, said, strict=True)}


def imports(folder):
    return len((folder / "imports").read_text())


@pytest.mark.parametrize("way", ["together", "Shared.ask"])
async def test_a_shared_worker_serves_one_tenant(way, tmp_path):
    async with sandboxes(app=app_in(tmp_path)) as rig:
        asked = [(tenant, str(name)) for name in range(4) for tenant in ("", "a", "b")]
        said = await asyncio.gather(*(ask(rig, way, tenant, name=name) for tenant, name in asked))
    served = {(pid, tenant) for (pid, _), (tenant, _) in zip(said, asked, strict=True)}
    assert len(served) == len(dict(served)) == 3
    assert imports(tmp_path) == 1


@pytest.mark.parametrize("way", ["together", "Shared.ask"])
async def test_shared_all_lets_tenants_meet_in_a_worker(way, tmp_path):
    async with sandboxes(app=app_in(tmp_path, shared="all")) as rig:
        said = await asyncio.gather(*(ask(rig, way, tenant) for tenant in "abc"))
        alone = await asyncio.gather(*(ask(rig, "alone", tenant) for tenant in "abc"))
    assert len(dict(said)) == 1 and len(dict(said + alone)) == 4


async def test_an_idle_shared_worker_ends_unless_a_call_has_left_a_task(tmp_path, monkeypatch):
    monkeypatch.setattr(crew, "SHARED_IDLE_S", 0)
    async with sandboxes(app=app_in(tmp_path)) as rig:
        working, _ = await ask(rig, "together", "a", "asyncio.create_task(asyncio.sleep(600))")
        idle, _ = await ask(rig, "together", "b")
        await until(lambda: not alive(idle))
        assert alive(working)
        assert (await ask(rig, "together", "b"))[0] not in (working, idle)


async def test_with_no_room_tenants_take_turns_beside_a_busy_one(tmp_path, monkeypatch):
    async with sandboxes(app=app_in(tmp_path)) as rig:
        idle, _ = await ask(rig, "together", "idle")
        rig.call("together", {"text": "0", "wait_s": 600}, tenant="busy")
        await ask(rig, "together", "busy")
        monkeypatch.setattr(room, "memory", lambda: [(1 << 40, 0)])
        said = await asyncio.gather(*(ask(rig, "together", each) for each in "abcde"))
        assert len(dict(said)) == 5
        await until(lambda: not alive(idle))


REFUSAL = r"tenants_app\.py, line 8\).*tenants_share_import=True"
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
async def test_with_two_tenants_an_import_that_makes_a_name_is_refused(draw, tmp_path):
    rig = Rig(open_sandboxes, app_in(tmp_path, f"DRAWN = {draw}"), 1, tenants="ab")
    with pytest.raises(ConfigError, match=REFUSAL):
        await rig.boxes.run(rig)


@pytest.mark.parametrize(
    "draw",
    [
        "f'job-{numpy.random.default_rng().integers(1 << 60, 1 << 61)}'",
        "HERE / str(numpy.random.randint(1 << 60, 1 << 61))",
        "(R := numpy.random.default_rng()).bytes(32).hex()",
        "f'job-{numpy.random.RandomState().randint(1 << 60, 1 << 61)}'",
    ],
)
async def test_a_name_from_numpy_is_refused_too(draw, tmp_path):
    rig = Rig(open_sandboxes, app_in(tmp_path, f"import numpy; DRAWN = {draw}"), 1, tenants="ab")
    with pytest.raises(ConfigError, match=r"DRAWN from numpy.*tenants_share_import=True"):
        await asyncio.wait_for(rig.boxes.run(rig), 20)


async def test_tenants_that_a_command_added_count_too(tmp_path):
    rig = Rig(open_sandboxes, app_in(tmp_path, "DRAWN = uuid.uuid4()"), 1, tenants="a")
    rig.ctx.tenants["b"] = TenantConfig()
    with pytest.raises(ConfigError, match=REFUSAL):
        await asyncio.wait_for(rig.boxes.run(rig), 50)


@pytest.mark.parametrize(("tenants", "declared"), [("a", False), ("abc", True)])
async def test_one_tenant_or_a_declaration_allows_it(tenants, declared, tmp_path):
    app = app_in(tmp_path, "DRAWN = tempfile.mkdtemp(dir=HERE)", declared)
    async with sandboxes(app=app, tenants=tenants) as rig:
        assert len({drawn for _, drawn in await ask_all(rig, tenants, "DRAWN")}) == 1
    assert imports(tmp_path) == 1


async def test_a_second_tenant_that_the_file_does_not_name_is_parked(tmp_path):
    async with sandboxes(app=app_in(tmp_path, "DRAWN = uuid.uuid4()")) as rig:
        await ask(rig, "alone", "a")
        result = await rig.call("alone", {"text": "DRAWN"}, tenant="b")
        assert result.retry is Retry.PARK and "line 8" in failure(result).message
        assert "tenants_share_import" in rig.ctx.warnings["tenants"]
        assert (await ask(rig, "alone", "a"))[1] == "0"


async def test_what_each_worker_makes_for_itself_is_not_refused(tmp_path):
    thread = "import threading; threading.Thread(target=time.sleep, args=[600]).start()"
    app = app_in(tmp_path, f"{thread}; DRAWN = uuid.uuid4()")
    async with sandboxes(app=app, tenants="ab") as rig:
        ways = [way for way in WAYS if way != "Own.ask"]  # A plain class needs a copy.
        assert len({drawn for _, drawn in await ask_all(rig, "ab", "DRAWN", ways)}) == 2 * len(ways)


CLUSTER = """
app = "tenants_app.py"
[[nodes]]
name = "host"
role = "host"
address = "127.0.0.1:7001"
http = "127.0.0.1:7002"
"""


def test_adding_a_second_tenant_checks_the_import_first(tmp_path):
    app_in(tmp_path, "DRAWN = uuid.uuid4()")
    (file := tmp_path / "cluster.toml").write_text(CLUSTER)
    admin.add_tenant(file, "a", False)
    before, said = file.read_text(), []
    with pytest.raises(ConfigError, match=REFUSAL):
        admin.add_tenant(file, "b", False)
    assert file.read_text() == before

    watch = TenantWatch(file, read_config(file, embedded=True), said.append)
    file.write_text(before + "[tenants.b]\n")
    assert not watch.changed() and "keeps its tenants" in said[0] and "line 8" in said[0]

    file.write_text(before)
    app_in(tmp_path, "DRAWN = uuid.uuid4()", declared=True)
    admin.add_tenant(file, "b", False)
    assert watch.changed() and watch.serving


@pytest.mark.parametrize(
    "at_import",
    [
        "import logging, multiprocessing; tempfile.gettempdir(); logging.warning('loaded')",
        "import numpy; R = numpy.random.default_rng()",
        "import numpy; R = numpy.random.default_rng(); NAME = str(7 ** 20)",
        "import numpy; NAME = str(numpy.random.default_rng(7).random())",
        "import numpy, sys; W = numpy.random.rand(3); N = f'class{len(W)} {W.dtype} {sys.version}'",
        "import numpy; NAME = str(numpy.random.RandomState(42).rand())",
        "import numpy; W = numpy.random.rand(3); NAME = (HERE / 'name').read_text()",
        "import numpy; WEIGHTS, NAME = numpy.random.rand(3), HERE / 'model-2024'",
        "random.seed(7); DATA = [random.random(), random.Random(8).random()]",
        "BEGAN, PID = time.time(), os.getpid(); print(f'{datetime.datetime.now()}: started')",
    ],
)
async def test_an_import_that_makes_no_name_runs_once_for_all_tenants(at_import, tmp_path):
    (tmp_path / "name").write_text("llama3-8b")
    async with sandboxes(app=app_in(tmp_path, at_import), tenants="ab") as rig:
        await ask_all(rig, "ab", "0")
    assert imports(tmp_path) == 1
