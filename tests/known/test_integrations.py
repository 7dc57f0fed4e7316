"""Bugs of the framework integrations that are still open."""

import pytest

import stoker
from stoker.integrations.langgraph import durable


class Declined(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=stoker.CallFailed, reason="a journal has only its name")
def test_a_tool_s_own_exception_class_is_recognised(rehearse):
    app = stoker.App("one")

    @app.tool
    def charge() -> None:
        raise Declined

    @app.agent
    @durable
    async def main() -> str:
        try:
            await charge()
        except Declined:
            return "declined"
        return "paid"

    assert rehearse(app, main).result == "declined"
