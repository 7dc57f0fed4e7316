"""A peer gets the placement of tools that it is owed, and the truth about its engines."""

import asyncio
import json
import time
from types import SimpleNamespace

import pytest

from stoker.bench.peers import driver
from stoker.bench.peers.routers import SGLang, Smg, VllmProgram
from stoker.bench.planning.work import AgentWork, SessionWork, StepWork, TurnWork
from stoker.bench.runs import make_job
from stoker.bench.workload.tools import ToolOutcome
from tests.bench.tiny import write_tiny

ASK, DOCS, TESTS = StepWork("model", 5), StepWork("docs", 5), StepWork("tests", 5, stateful=True)


@pytest.fixture
def stage(tmp_path, monkeypatch):
    """Two sandboxes, on which tools run until their `done` is set."""
    runs = asyncio.Queue()

    async def run_tool(kit, order, sandbox, state, holder):
        run = SimpleNamespace(sandbox=sandbox, holder=holder, done=asyncio.Event())
        runs.put_nowait(run)
        await run.done.wait()
        return ToolOutcome("result", order.step, 0), state

    async def complete(*_):
        return "reply"

    monkeypatch.setattr(driver, "run_tool", run_tool)
    monkeypatch.setattr(driver.Driver, "complete", complete)
    setup = SimpleNamespace(bytes_per_token=4)
    kit = SimpleNamespace(setup=setup, wall=time.time, stamp=int, record_delivery=lambda *_: None)
    peer = SGLang(make_job(write_tiny(tmp_path), []).scenario, 1.0)
    service = driver.Driver(peer, None, ["router"], kit)

    async def visit(number):
        return await service.open(SessionWork(number, "kind", 0, 0, 0, 2, None), None, "")

    return SimpleNamespace(visit=visit, next_run=runs.get)


def start(visit, session, index, *agents):
    turn = TurnWork(session, index, 10, [AgentWork([ASK, ASK]), *map(AgentWork, agents)], 0.0)
    return asyncio.create_task(visit.answer(turn))


@pytest.mark.parametrize(("tool", "sandboxes"), [(DOCS, 2), (TESTS, 1)])
async def test_only_stateful_tools_keep_to_their_turns_sandbox(stage, tool, sandboxes):
    turn = start(await stage.visit(0), 0, 0, [tool], [tool])
    runs = [await stage.next_run(), await stage.next_run()]
    assert len({run.sandbox for run in runs}) == sandboxes
    for run in runs:
        run.done.set()
    await turn


async def test_a_later_turn_leaves_a_sandbox_that_has_become_busy(stage):
    visit = await stage.visit(0)
    turn = start(visit, 0, 0, [TESTS])
    first = await stage.next_run()
    first.done.set()
    await turn
    turns = []
    for number in (1, 2, 3):
        turns.append(start(await stage.visit(number), number, 0, [TESTS]))
        if (run := await stage.next_run()).sandbox != first.sandbox:
            run.done.set()
    turns.append(start(visit, 0, 1, [TESTS]))
    assert (await stage.next_run()).sandbox != first.sandbox
    for turn in turns:
        turn.cancel()


async def test_each_turn_is_a_later_holder_so_that_going_back_to_a_sandbox_is_no_violation(stage):
    visit, holders = await stage.visit(0), []
    for index, tool in enumerate([TESTS, TESTS, DOCS, TESTS]):
        turn = start(visit, 0, index, [tool])
        run = await stage.next_run()
        run.done.set()
        await turn
        holders.append(run.holder)
    assert holders == [1, 2, 0, 4]


def test_the_cost_model_is_the_batched_engines_own():
    scenario, speed = make_job("gpu-peak", []).scenario, 4
    flags = VllmProgram(scenario, speed).flags()
    config, spec = json.loads(flags["program-scheduling-config-json"]), scenario.models.spec()
    fixed, linear, quadratic, _ = config["prefill_cost_model"].values()
    miss_s = spec.alone_s(8000, 8000, 1) - spec.alone_s(8000, 0, 1) + spec.step_ms / 1000
    assert fixed + 8 * linear + 64 * quadratic == pytest.approx(miss_s / speed)
    fixed, a_request, a_token = config["decode_throughput_model"].values()
    step_s = (spec.step_ms + spec.decode_ms(10, 200_000)) / 1000 / speed
    assert fixed + 10 * a_request + 200_000 * a_token == pytest.approx(step_s)


@pytest.mark.parametrize("peer", [SGLang, Smg])
def test_a_routers_picture_of_the_cache_covers_the_host_tier(peer):
    def size(host_tokens):
        sets = ["models.cache_tokens=1_048_576", f"models.host_cache_tokens={host_tokens}"]
        return peer(make_job("gpu-peak", sets).scenario, 1.0).flags()["max-tree-size"]

    assert size(3 << 20) == 3 * size(0)
