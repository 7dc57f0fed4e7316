"""A rehearsal shares one process among all calls, and still blames only the one at fault."""

import asyncio
import functools
import threading
from contextlib import nullcontext
from unittest import mock

import httpx
import pytest

import stoker
from stoker.workflow.calls import Parked

app = stoker.App("objects")
SEEN, API, CLIENT = [], None, None


@functools.cache
def table():
    return [1]


@app.tool
async def scribble() -> None:
    await asyncio.sleep(1)
    SEEN.append("tool")


@app.tool
def connect() -> None:
    global CLIENT
    CLIENT = CLIENT or object()


@app.stateful
class Pad:
    def connect(self) -> None:
        connect.function()

    async def wait(self) -> None:
        await asyncio.sleep(2)

    async def scribble(self) -> None:
        await asyncio.sleep(1)
        SEEN.append("method")
        await asyncio.sleep(2)

    def look_up(self) -> int:
        return table()[0]

    def fetch(self) -> int:
        return API.get()


@app.stateful
class Shell:
    restores = 0

    def snapshot(self):
        return self.restores

    def restore(self, saved):
        self.restores = saved + 1

    def count(self) -> int:
        return self.restores


@app.agent
async def together(names: list[str]) -> list[str]:
    calls = [scribble() if name == "tool" else getattr(Pad(), name)() for name in names]
    outcomes = await asyncio.gather(*calls, return_exceptions=True)
    return [getattr(each, "kind", str(each)) for each in outcomes]


@app.agent
async def connect_twice() -> None:
    await connect()
    await Pad().connect()


@app.agent
async def thrice() -> list[int]:
    shell = Shell()
    return [await shell.count() for _ in range(3)]


@pytest.mark.parametrize(("other", "outcome"), [("tool", "None"), ("scribble", "BadRequest")])
def test_a_method_does_not_answer_for_a_call_beside_it(rehearse, other, outcome):
    assert rehearse(app, together, {"names": ["wait", other]}).result == ["None", outcome]
    assert "method" not in SEEN


def test_a_method_does_not_find_the_client_that_a_tool_made_on_first_use(rehearse):
    for _ in range(2):
        with pytest.raises(stoker.CallFailed, match="CLIENT"):
            _ = rehearse(app, connect_twice).result
        assert CLIENT


def test_a_stub_and_a_mock_may_record_their_calls(rehearse, monkeypatch):
    monkeypatch.setitem(globals(), "API", mock.Mock(**{"get.return_value": 7}))
    stub = {"Pad.wait": lambda _: SEEN.append("stub")}
    assert rehearse(app, together, {"names": ["fetch", "wait"]}, tools=stub).result == ["7", "None"]


def test_a_cached_function_that_a_call_fills_is_named(rehearse, recwarn):
    rehearse(app, together, {"names": ["look_up"]})
    advice = str(recwarn.pop(UserWarning).message)
    assert ".table`" in advice and "when the app is imported" in advice
    table()
    rehearse(app, together, {"names": ["look_up"]})
    table.cache_clear()
    assert UserWarning not in [each.category for each in recwarn]


@pytest.mark.parametrize(("crash", "restores"), [(True, [0, 1, 2]), (False, [0, 0, 0])])
def test_a_class_that_saves_itself_is_restored_only_after_a_crash(rehearse, crash, restores):
    assert rehearse(app, thrice, crash=crash).result == restores


def portal(request):
    headers = {"set-cookie": "user=ann"} if request.url.path == "/login" else {}
    return httpx.Response(200, text=request.headers.get("cookie", ""), headers=headers)


PORTAL = httpx.Client(transport=httpx.MockTransport(portal), base_url="http://a.test")


@app.stateful
class Visitor:
    async def visit(self, first: str, stay_s: int) -> str:
        await asyncio.to_thread(PORTAL.get, first)
        await asyncio.sleep(stay_s)
        return (await asyncio.to_thread(PORTAL.get, "/me")).text


@app.agent
async def visits() -> list[str]:
    together = await asyncio.gather(Visitor().visit("/login", 1), Visitor().visit("/login", 60))
    return [*together, await Visitor().visit("/", 0)]


def test_a_login_lasts_for_its_call_and_its_loss_is_named(rehearse):
    with pytest.warns(UserWarning, match=r"cookies of `.*PORTAL`.*`snapshot` and `restore`"):
        assert rehearse(app, visits).result == ["user=ann", "user=ann", ""]


@pytest.mark.parametrize("get", ["set", "is_set"])
def test_a_call_that_leaves_private_state_in_a_library_fails_the_test(rehearse, monkeypatch, get):
    flag = threading.Event()
    flag.get = lambda: int(bool(getattr(flag, get)()))
    monkeypatch.setitem(globals(), "API", flag)
    given, title = {"names": ["fetch"]}, f"{__name__}.API"
    with pytest.raises(Parked, match=title) if get == "set" else nullcontext():
        assert rehearse(app, together, given).result == ["0"]
    flag.clear()
    assert rehearse(app, together, given, may_remember=[title]).result == ["0"]


def test_a_parameter_may_take_an_object_or_none(rehearse):
    own = stoker.App("optional")

    @own.stateful
    class Total:
        def __init__(self) -> None:
            self.value = 0

        async def add(self) -> int:
            self.value += 1
            return self.value

    @own.agent
    async def adder(total: Total | None = None) -> int:
        return await (total or Total()).add()

    @own.agent
    async def main(total: Total | None = None) -> list[int]:
        total = total or Total()
        return [await adder(total), await adder(None), await adder(), await adder(total)]

    assert rehearse(own, main, {"total": None}).result == [1, 1, 1, 2]
