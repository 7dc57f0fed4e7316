from pathlib import Path

import pytest

from stoker.testing import tool_call
from stoker.workflow.loading import load_app

EXAMPLES = Path(__file__).parents[2] / "examples/frameworks"
LOOK_UP = tool_call("order_status", order="A1")
SCRIPTS = {
    "openai_agents": [tool_call("transfer_to_orders"), LOOK_UP, "On its way"],
    "pydantic_ai": [LOOK_UP, {"text": "On its way", "solved": True}],
    "langgraph": [LOOK_UP, "On its way"],
    "mcp": [LOOK_UP, "On its way"],
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_an_example_answers_from_its_tool(rehearse, name):
    app = load_app(str(EXAMPLES / f"with_{name}.py"))
    session = rehearse(app, "answer", {"question": "?"}, models={"chat": SCRIPTS[name]})
    assert "On its way" in str(session.result)
    assert session.requests[-1].text.startswith("Order A1 has left the warehouse")


@pytest.mark.parametrize("name", [name for name in SCRIPTS if name != "mcp"])
def test_an_example_holds_a_conversation(rehearse, name):
    app, script = load_app(str(EXAMPLES / f"with_{name}.py")), SCRIPTS[name]
    session = rehearse(app, "talk", models={"chat": [*script, script[-1]]})
    for question in "first", "second":
        session.send(question)
    said = [each["content"] for each in session.requests[-1].messages if each["role"] == "user"]
    assert said == ["first", "second"] and len(session.events) == 2
