import mcp
import pytest

import stoker
from stoker.integrations.mcp import RESTARTED, mcp_server
from stoker.testing import tool_call
from stoker.testing.clock import living_children
from tests.integrations.app import FRAMEWORKS, Sdk, notes


@pytest.mark.parametrize("kind", FRAMEWORKS)
def test_a_framework_can_be_given_a_server_s_tools(play, kind):
    async def main():
        tools = map(kind.integration.tool, (await notes.connect()).values())
        return await kind(kind.model, [*tools]).ask("?")

    session = play(kind, main, [tool_call("note", text="hello"), "done"], tenant="acme")
    assert (session.result, session.requests[1].text) == ("done", "acme hello")
    assert "Add a note" in str(session.requests[0].options["tools"])


def test_a_server_must_be_chosen_by_tenant_or_declared_common(play):
    with pytest.raises(stoker.ConfigError, match="tenants_share"):
        mcp_server(stoker.App("a"))(lambda: "unused")

    async def main():
        await notes.connect(tenant="another")

    with pytest.raises(stoker.CallFailed, match="session's own"):
        _ = play(Sdk, main).result


def test_a_server_that_cannot_start_says_why(rehearse, tmp_path):
    app = stoker.App("a")

    @mcp_server(app, tenants_share=True)
    def absent():
        return mcp.StdioServerParameters(command=str(tmp_path / "absent"))

    @app.agent
    async def main() -> None:
        await absent.connect()

    with pytest.raises(stoker.CallFailed, match="absent failed: FileNotFoundError"):
        _ = rehearse(app, main).result


def test_a_rehearsal_restarts_the_server_and_leaves_none_running(play):
    async def main():
        note = (await notes.connect())["note"]
        return [await note(text="a"), await note(text="b")]

    before = living_children()
    with play(Sdk, main) as session:
        assert session.result == ["default a", RESTARTED + "default b"]
    assert living_children() <= before
