"""A tool gets its arguments as a Pydantic AI hook left them, or is not called."""

from typing import Annotated

import pydantic_ai
import pytest
from pydantic import AfterValidator, BaseModel
from pydantic_ai.capabilities import AbstractCapability

import stoker
from stoker.testing import tool_call
from tests.integrations.app import Pydantic

Cents = Annotated[int, AfterValidator(lambda dollars: dollars * 100)]


class Order(BaseModel):
    amount: Cents
    note: str = ""


def refund(amount: Cents, note: str = "") -> str:
    return f"{amount} cents {note}"


def pay(order: Order) -> str:
    return f"{order.amount} cents"


def cap(arguments):
    arguments["amount"] = min(arguments["amount"], 5000)


def hooked(rehearse, function, written, change):
    class Hook(AbstractCapability):
        async def after_tool_validate(self, context, *, call, tool_def, args):
            change(args)
            return args

    app, ours = stoker.App("a"), Pydantic.integration
    tool = ours.tool(app.tool(function))

    @app.agent
    @ours.durable
    async def main():
        await pydantic_ai.Agent(Pydantic.model, tools=[tool], capabilities=[Hook()]).run("?")

    return rehearse(app, main, models={"coder": [tool_call(function.__name__, **written), "done"]})


def test_one_argument_is_changed_and_another_is_validated_once(rehearse):
    session = hooked(rehearse, refund, {"amount": 5}, lambda given: given.update(note="checked"))
    assert session.requests[1].text == "500 cents checked"


def test_a_default_that_a_hook_changes_is_sent_and_not_kept(rehearse):
    def mail(cc: list[str] = []) -> str:  # noqa: B006
        return f"cc {cc}"

    def add_audit(given):
        given["cc"].append("audit")
        assert mail.__defaults__ == ([],)

    session = hooked(rehearse, mail, {}, add_audit)
    assert (session.requests[1].text, mail()) == ("cc ['audit']", "cc []")


@pytest.mark.parametrize(
    ("function", "written", "change"),
    [
        (refund, {"amount": 80}, cap),
        (pay, {"order": {"amount": 5}}, lambda given: setattr(given["order"], "note", "checked")),
    ],
)
def test_a_value_that_would_not_arrive_stops_the_run(rehearse, function, written, change):
    session = hooked(rehearse, function, written, change)
    with pytest.raises(stoker.CallFailed, match=f"a hook changed `{next(iter(written))}`"):
        _ = session.result
    assert session.calls == ["coder"]
