"""Bugs of the framework integrations that are still open."""

import pytest
from langchain.agents import create_agent
from langchain_core.messages import SystemMessage

from stoker.sandbox.worker.draws import Draws
from tests.integrations.app import Graph


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the prompt gets a random id")
def test_tenants_can_share_an_import_that_makes_a_graph_with_a_system_prompt(tmp_path):
    def found(prompt):
        path, draws = str(tmp_path / "desk.py"), Draws("desk")
        module = {"__file__": path, "make": lambda: create_agent(Graph.model, system_prompt=prompt)}
        draws.start()
        try:
            exec(compile("desk = make()", path, "exec"), module)
        finally:
            draws.stop()
        return draws.found()

    if found(SystemMessage("Help.", id="desk")):
        pytest.fail("the way round that the docs give does not work")
    assert not found("Help.")
