"""Objects of one tenant in one worker: what they may not pass on, and what the watch costs."""

import asyncio

import pytest
from msgspec.structs import replace

from stoker.protocol.outcomes import Retry
from tests.sandbox.rig import on, sandboxes, step, value

APP = """
import asyncio, contextvars, csv, os, socket, threading, stoker
from stoker.workflow.objects import commons

app = stoker.App("shared")
PLANS, TOKEN = {"free": {"credits": 10}}, contextvars.ContextVar("token")
TABLE, TASKS, CURRENT = [{"n": n} for n in range(5000)], set(), {}
_client = _other = _late = None
PRICES = dict.fromkeys(range(5000))

def swap(new):
    old, PRICES[0] = PRICES[0], new
    return old

def late():
    global _late
    if _late is None: _late = [{"n": n} for n in range(5000)]
    return _late

def other():
    global _other
    if _other is None: _other = threading.Thread(name=TOKEN.get())
    return _other

@app.stateful(shared=True)
class Account:
    def __init__(self): self.plan, self.row, self.token = PLANS["free"], TABLE[7], None
    async def log_in(self, token: str) -> None: self.token = token
    async def is_same(self) -> list:
        return [self.plan is PLANS["free"], self.row is TABLE[7], os.getpid()]
    async def spend(self) -> int:
        self.plan["credits"] -= 1
        return PLANS["free"]["credits"]
    async def by_a_local(self) -> str:
        global _client
        name = self.token
        if _client is None: _client = threading.Thread(name=name)
        return _client.name
    async def by_context(self) -> str:
        TOKEN.set(self.token)
        return other().name
    async def by_a_dict(self) -> str:
        CURRENT["user"] = self.token
        await asyncio.sleep(0.2)
        return CURRENT.pop("user", None)
    async def by_a_table(self) -> str:
        row = TABLE[9]
        return row.setdefault("user", self.token)
    async def by_a_passing_change(self) -> str:
        old = swap(self.token)
        await asyncio.sleep(0.2)
        seen = swap(old)
        PRICES[0] = None
        await asyncio.sleep(0.2)
        return seen
    async def set(self, how: str) -> bool: return eval(how)
    async def comparisons(self, waits: int) -> list:
        late()
        before = commons._COMMONS[0]._checks
        for _ in range(waits):
            TASKS.add(task := asyncio.create_task(asyncio.sleep(0)))
            task.add_done_callback(TASKS.discard)
            await task
        return [before, commons._COMMONS[0]._checks, len(commons._COMMONS[0]._small)]
"""


@pytest.fixture
def app(tmp_path):
    (path := tmp_path / "shared_app.py").write_text(APP)
    return str(path)


async def settled(rig, method, name, after=None, **args):
    """As a host would, it sends a call again whose worker was lost."""
    for order in range(2, 6):
        target = on(order, after, object_id=name, send_state=bool(after))
        result = await rig.call(f"Account.{method}", args, target=target)
        if result.retry is not Retry.FREE:
            break
    return result


@pytest.mark.parametrize(
    "way", ["by_a_local", "by_context", "by_a_dict", "by_a_table", "by_a_passing_change"]
)
async def test_an_object_does_not_get_its_neighbours_token(app, way):
    names = ["ann", "bob"]
    async with sandboxes(app=app) as rig:
        rig.bind()
        firsts = [
            rig.call("Account.log_in", {"token": n}, target=on(1, object_id=n)) for n in names
        ]
        states = dict(zip(names, await asyncio.gather(*firsts), strict=True))
        said = await asyncio.gather(*(settled(rig, way, name, states[name]) for name in names))
    assert list(map(value, said)) == names


@pytest.mark.parametrize(
    "how",
    [
        "os.umask(0o27) != 0o27",
        "csv.field_size_limit(27) != 27",
        "[socket.getdefaulttimeout(), socket.setdefaulttimeout(27)][0] != 27",
    ],
)
async def test_nor_its_setting(app, how):
    async with sandboxes(app=app) as rig:
        rig.bind()
        said = [value(await settled(rig, "set", name, how=how)) for name in ("ann", "bob")]
    assert said == [True, True]


async def test_a_restored_object_still_names_the_records_of_globals(app):
    async with sandboxes(app=app) as rig:
        rig.bind()
        first = await settled(rig, "is_same", "ann")
    async with sandboxes(app=app) as rig:
        rig.bind()
        again, beside = [value(await settled(rig, "is_same", name, first)) for name in "ab"]
        spent = await settled(rig, "spend", "c", first)
    assert again[:2] == [True, True] and again == beside
    assert value(spent) == 9, "also in the process of its own that this change gives it"


async def test_a_large_table_is_compared_once_for_a_call_however_often_it_waits(app):
    async with sandboxes(app=app) as rig:
        rig.bind()
        await settled(rig, "comparisons", "loader", waits=0)
        first = await settled(rig, "comparisons", "ann", waits=0)
        target = on(3, first, object_id="ann")
        before, after, small = value(
            await rig.call("Account.comparisons", {"waits": 50}, target=target)
        )
    assert before == after == value(first)[1] + 1
    assert small < 1000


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
    "change",
    [
        "row = TABLE[0]; row['price'] = 1",
        "SHOP.cut(1)",
        "rows = TABLE[:3]; rows[0].update(price=1)",
        "(manager := discount(TABLE[0])).__enter__()",
    ],
)
async def test_a_passing_change_to_a_row_of_a_large_table_ends_the_worker(change, tmp_path):
    assert (await price_beside(change, tmp_path)).retry is Retry.FREE


HEADER = """
import os, requests, stoker
app, API, UP = stoker.App("shared"), requests.Session(), False

@app.stateful(shared=True)
class Account:
    async def where(self) -> int:
        global UP
        if not UP: API.headers["Accept"] = "text"; UP = True
        return os.getpid()
"""


async def test_objects_share_a_header_that_a_first_use_block_sets(tmp_path):
    (path := tmp_path / "shared_app.py").write_text(HEADER)
    async with sandboxes(app=str(path)) as rig:
        rig.bind()
        assert len({value(await settled(rig, "where", name)) for name in "ab"}) == 1


COUNTER = """
import itertools, stoker
app, IDS = stoker.App("shared"), itertools.count()

@app.stateful(shared=True)
class Account:
    async def take(self) -> int: return next(IDS)
"""


async def test_old_sessions_go_on_sharing_once_a_new_one_has_set_their_class_apart(tmp_path):
    (path := tmp_path / "shared_app.py").write_text(COUNTER)
    async with sandboxes(app=str(path)) as rig:
        rig.bind()
        assert b"IDS cannot be saved" in (await settled(rig, "take", "new")).value
        runs = [step("Account.take", target=on(1, object_id=name)) for name in "ab"]
        old = [replace(run, work=replace(run.work, rules=2)) for run in runs]
        assert [value(await rig.start(run)) for run in old] == [0, 1]


@pytest.mark.parametrize(("rules", "name"), [(2, "o"), (3, "o-copy")])
async def test_an_old_session_s_object_keeps_its_id_in_a_restored_cluster(app, rules, name):
    run = step("Account.set", {"how": f"stoker.step().object == {name!r}"}, target=on(1))
    async with sandboxes(app=app) as rig:
        rig.bind()
        work = replace(run.work, rules=rules, lineage="copy")
        assert value(await rig.start(replace(run, work=work)))
