"""Open bugs that an ordinary edit of an app shows."""

import asyncio

import pytest

import stoker
from tests.host.rig import simulated, turn
from tests.host.test_changed_code import chatting, waiting_session
from tests.host.test_shipping import deploy
from tests.known.test_open_agents import open_bug
from tests.workflow.processes import nodes, source, write


@open_bug("new braces in a stored chat's prompt are taken for a field that has no value")
@simulated()
async def test_a_prompt_with_no_fields_can_be_reworded_to_hold_braces(c):
    await deploy(c, chatting("Help."))
    await turn(session := await c.user.open("main"), 0)
    await asyncio.sleep(2)
    await deploy(c, chatting(words := "Link to orders as /orders/{id}."))
    await session.send(1)
    await asyncio.sleep(20)
    assert (await session.status()).error is None
    assert (await session.next_event()).value == words


WITH_FAX = """from pydantic import BaseModel
class Fax(BaseModel): number: str = "1"
class User(BaseModel):
    name: str = "a"
    fax: Fax = Fax()
"""
WITHOUT_FAX = """from pydantic import BaseModel
class User(BaseModel): name: str = "a"
"""


@open_bug("the check counts a lost class even if only a removed field held it")
def test_the_check_passes_an_object_that_lost_a_field_and_its_class(tmp_path):
    use = "return vars(self).setdefault('user', User()).name"
    with nodes(1) as [node]:
        write(tmp_path, main=source(WITH_FAX, "", use))
        _, state = node.run(tmp_path, "a")
        write(tmp_path, main=source(WITHOUT_FAX, "", use))
        if (answers := node.run(tmp_path, "a", state)[0]) != ["a"]:
            pytest.fail(f"the object did not go on: {answers}")
        assert not node.why_parked(tmp_path, state)


@open_bug("a sandbox hands a call back only if it lacks the whole tool")
@simulated()
async def test_a_sandbox_that_lacks_a_parameter_fails_no_call(c):
    async def work() -> int:
        return 0

    (older := stoker.App("rig")).tool(work)
    session = await waiting_session(c)
    newer, c.app.routines["work"] = c.app.routines["work"], older.routines["work"]
    await session.send(1)
    await asyncio.sleep(20)
    status = await session.status()
    assert status.state != "failed", status.error
    c.app.routines["work"] = newer
    assert (await session.next_event()).value == 1


def edited(edit):
    app = stoker.App("rig")
    app.code = f"with {edit}"

    @app.agent
    async def main() -> None:
        await stoker.emit(await stoker.receive())
        if edit == "a return":
            return
        if edit == "a call":
            await stoker.emit("new")
        await stoker.receive()

    return app


@open_bug("only a compacted row says that a session was at rest")
@pytest.mark.parametrize("edit", ["a return", "a call"])
@simulated()
async def test_new_code_does_not_act_in_a_session_that_has_just_begun_to_wait(c, edit):
    await deploy(c, edited("nothing"))
    await turn(session := await c.user.open("main"), 0)
    await asyncio.sleep(3)
    await deploy(c, edited(edit))
    await asyncio.sleep(20)
    status = await session.status()
    assert (status.state, status.events) in [("parked", 1), ("waiting", 1)]
