"""Objects on real workers: no fault and no neighbour changes what a call finds."""

import asyncio
import itertools
import random
from os.path import exists

import pytest
from msgspec.structs import replace

from stoker.protocol.outcomes import Retry
from stoker.workflow.calls import LOOP_RULES
from tests.sandbox.rig import failure, on, sandboxes, step, value

_ORDERS = itertools.count(1)
APP = """
import asyncio, functools, gc, os, random, tempfile, threading, requests, stoker
app = stoker.App("objects")
NOTES, TABLE, API = [], [{"n": n} for n in range(5000)], requests.Session()

@functools.cache
def table(): return [1]
async def note(): NOTES.append(1)
async def wait(): await asyncio.sleep(60)

@app.stateful(shared=True)
class Shared:
    lines = []
    async def do(self, how: str):
        found = eval(how)
        return await found if asyncio.iscoroutine(found) else found
    @functools.cache
    def _cached(self): return 1

@app.stateful
class Own(Shared): ...

@app.stateful
class Plain:
    def __init__(self):
        self.folder = tempfile.TemporaryDirectory()
        self.text = asyncio.run(asyncio.sleep(0, "made"))
    def snapshot(self): return asyncio.run(asyncio.sleep(0, b"restored"))
    def restore(self, saved): self.text = asyncio.run(asyncio.sleep(0, saved.decode()))
    def look(self) -> list: return [self.text, self.folder.name]
"""


@pytest.fixture
def app(tmp_path):
    (path := tmp_path / "variables_app.py").write_text(APP)
    return str(path)


async def settled(rig, name, args, after=None, object_id="o", rules=LOOP_RULES):
    """As a host would, it sends a call again whose worker was lost, and a state when asked."""
    is_asked = False
    for _ in range(4):
        target = on(next(_ORDERS), after, object_id=object_id, send_state=is_asked)
        run = step(name, args, target=target)
        result = await rig.start(replace(run, work=replace(run.work, rules=rules)))
        if not (is_asked := result == "needs state") and result.retry is not Retry.FREE:
            break
    return result


LEAKS = {
    "NOTES.append(1)": "NOTES",
    "self.lines.append(1)": "Shared.lines",
    "TABLE[9].update(n=0)": "TABLE",
    "API.headers.update(user='ann')": "API",
    "os.environ.update(PROJECT='ann')": "PROJECT in the environment",
    "__import__('region') and 1": "PROJECT in the environment",
    "__import__('books').SOLD.append(1)": "books.SOLD",
    "os.chdir('/')": "working directory",
    "random.seed(7)": "random seed",
    "asyncio.wait_for(asyncio.gather(note()), 9)": "NOTES",
    "asyncio.to_thread(NOTES.append, 1)": "NOTES",
    "asyncio.get_running_loop().call_soon(NOTES.append, 1) and asyncio.sleep(0.01)": "NOTES",
    "asyncio.create_task(wait()) and 1": "task of `wait`",
    "threading.Timer(60, note).start()": "thread of `note`",
    "asyncio.get_running_loop().call_later(60, note) and 1": "timer of `note`",
    "asyncio.get_running_loop().run_in_executor(None, lambda: threading.Event().wait(60))"
    " and asyncio.sleep(0.1)": "thread of `<lambda>`",
    "asyncio.ensure_future(asyncio.to_thread(lambda: threading.Event().wait(60)))"
    " and asyncio.sleep(0.1)": "thread of `<lambda>`",
}
LOOK = {"how": "[NOTES, self.lines, TABLE[9], [*API.headers], os.getenv('PROJECT'), os.getcwd()]"}


@pytest.mark.parametrize("how", LEAKS)
async def test_a_shared_object_can_leave_nothing_for_its_neighbours(app, tmp_path, how):
    (tmp_path / "region.py").write_text("import os; os.environ['PROJECT'] = 'eu'")
    (tmp_path / "books.py").write_text("SOLD = []")
    async with sandboxes(app=app) as rig:
        rig.bind()
        first = value(await settled(rig, "Shared.do", LOOK, object_id="first"))
        refusal = failure(await settled(rig, "Shared.do", {"how": how}))
        assert refusal.kind == "BadRequest" and LEAKS[how] in refusal.message
        assert "shared Shared" in rig.ctx.warnings
        assert value(await settled(rig, "Shared.do", LOOK, object_id="next")) == first


@pytest.mark.parametrize("name", ["Own", "Shared"])
@pytest.mark.parametrize("rules", [1, 2, 3])
async def test_an_older_session_parks_and_commits_nothing(app, name, rules):
    async with sandboxes(app=app) as rig:
        rig.bind()
        result = await settled(rig, f"{name}.do", {"how": "NOTES.append(1)"}, rules=rules)
    assert result.retry is Retry.PARK and "NOTES" in failure(result).message and not result.state


async def test_tidy_objects_go_on_sharing_and_an_idle_one_is_only_bytes(app):
    how = "[self._cached(), os.getpid(), sum(type(each) is Shared for each in gc.get_objects())]"
    async with sandboxes(app=app) as rig:
        rig.bind()
        said = [value(await settled(rig, "Shared.do", {"how": how}, object_id=n)) for n in "abc"]
    assert said == [[1, said[0][1], 1]] * 3


CART = """
import asyncio, contextlib, functools, operator, stoker
app = stoker.App("shared")
TABLE = [{"price": 100} for _ in range(5000)]

def set_price(price): operator.setitem(TABLE[0], "price", price)

class Shop:
    def __init__(self): self.prices = dict.fromkeys(range(5000))
    def cut(self, price): self.prices[0] = price
SHOP = Shop()

@contextlib.contextmanager
def discount(row):
    row["price"] = 1
    yield

@functools.cache
def reached(point): return asyncio.Event()

@app.stateful(shared=True)
class Cart:
    async def preview(self) -> None:
        await reached("begun").wait()
        CHANGE
        reached("changed").set()
        await reached("read").wait()
        set_price(100); SHOP.cut(None)
        reached("undone").set()
    async def buy(self) -> int:
        reached("begun").set()
        await reached("changed").wait()
        price = TABLE[0]["price"]
        reached("read").set()
        await reached("undone").wait()
        return price
"""


async def price_beside(change, folder):
    (path := folder / "shared_app.py").write_text(CART.replace("CHANGE", change))
    async with sandboxes(app=str(path)) as rig:
        rig.bind()
        calls = [
            rig.call(f"Cart.{name}", target=on(1, object_id=name)) for name in ("preview", "buy")
        ]
        return (await asyncio.gather(*calls))[1]


@pytest.mark.parametrize(
    "change", ["set_price(1)", "SHOP.cut(1)", "discount(TABLE[0]).__enter__()"]
)
async def test_a_passing_change_to_a_row_of_a_large_table_ends_the_worker(change, tmp_path):
    assert (await price_beside(change, tmp_path)).retry is Retry.FREE


async def test_a_class_of_plain_methods_never_meets_the_loop_and_is_finalized(app):
    async with sandboxes(app=app) as rig:
        rig.bind()
        first = await rig.call("Plain.look", {}, target=on(1))
        other = on(2, first, object_id="other", send_state=True)
        assert value(await rig.call("Plain.look", {}, target=other))[0] == "restored"
        # Restoring an object drops the one that was in memory.
        await rig.call("Plain.look", {}, target=on(1))
        assert value(first)[0] == "made" and not await asyncio.to_thread(exists, value(first)[1])


@pytest.mark.parametrize(("rules", "name"), [(2, "o"), (3, "o-copy")])
async def test_an_old_session_s_object_keeps_its_id_in_a_restored_cluster(app, rules, name):
    run = step("Shared.do", {"how": f"stoker.step().object == {name!r}"}, target=on(1))
    async with sandboxes(app=app) as rig:
        rig.bind()
        work = replace(run.work, rules=rules, lineage="copy")
        assert value(await rig.start(replace(run, work=work)))


TOP = """
import functools, hashlib, itertools, logging, mimetypes, os, random, sqlite3, threading, stoker
app = stoker.App("random")
LOG, IDS, HASH, UP = [], itertools.count(), hashlib.md5(), threading.Event()
DICE, cached = random.Random(1), functools.cache(lambda: [])
"""
DEEDS = [
    "self.log.append(x) or len(self.log)",
    "self.also.append(x) or self.log[-2:]",
    "self.seen.add(str(x)) or list(self.seen)",
    "self.dice.random()",
    "self.later.append(x) or len(self.later)",
    "self.db.execute('pragma schema_version').fetchone()[0]",
    "cached().append(x) or len(cached())",
    "HASH.update(bytes(x)) or HASH.hexdigest()",
    "[UP.is_set(), UP.set()]",
    "mimetypes.add_type('a/b', f'.x{x}') or mimetypes.guess_all_extensions('a/b')",
    "logging.root.addHandler(logging.NullHandler()) or len(logging.root.handlers)",
]
FAILING = [
    "LOG.append(x) or len(LOG)",
    "next(IDS)",
    "self.db.execute(f'create table t{x}(a)').execute('pragma schema_version').fetchone()[0]",
    "DICE.random()",
    "os.environ.setdefault('FIRST', str(x))",
    "self.log.append(x) or 1 / 0",
]
CLASS = """
@app.stateful
class It:
    later = functools.cached_property(lambda self: [])
    db = functools.cached_property(lambda self: sqlite3.connect(":memory:"))
    def __init__(self):
        self.log = self.also = []
        self.seen, self.dice = set(), random.Random(1)
"""


@pytest.mark.parametrize("seed", range(6))
async def test_a_random_program_answers_alike_with_and_without_crashes(tmp_path, seed):
    dice = random.Random(seed)
    bodies = [", ".join(dice.sample(DEEDS, dice.randint(1, 3))) for _ in range(5)]
    bodies[4] += f", {dice.choice(FAILING)}"
    methods = "".join(f"    def m{n}(self, x): return [{b}]\n" for n, b in enumerate(bodies))
    (app := tmp_path / "random_app.py").write_text(TOP + CLASS + methods)
    calls = list(enumerate(dice.sample([*range(4)] * 4 + [4], 17), 1))

    async def answers(*lives):
        said, last = [], None
        for life in lives:
            async with sandboxes(app=str(app)) as rig:
                rig.bind()
                for x, method in life:
                    result = await settled(rig, f"It.m{method}", {"x": x}, last)
                    said.append(value(result) if result.state else failure(result).message)
                    last = result if result.state else last
        return said

    one, other = sorted(dice.sample(range(1, 17), 2))
    steady = await answers(calls)
    assert steady == await answers(calls[:one], calls[one:other], calls[other:])
    assert [type(each) is list for each in steady] == [method < 4 for _, method in calls]


async def test_a_detached_program_is_refused_and_a_filled_cache_is_named(app, caplog):
    async with sandboxes(app=app) as rig:
        rig.bind()
        left = await settled(rig, "Own.do", {"how": "os.system('sleep 60 &')"})
        assert "left the program" in failure(left).message
        for _ in range(2):
            value(await settled(rig, "Own.do", {"how": "table()"}))
    assert caplog.text.count(".table`") == 1
