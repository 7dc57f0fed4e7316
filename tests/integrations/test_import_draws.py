"""What an import of LangChain's agents draws at random."""

from uuid import uuid4

from langchain.agents import create_agent

from stoker.sandbox.worker.draws import Draws
from tests.integrations.app import Graph


def test_tenants_can_share_an_import_that_makes_a_graph_with_a_system_prompt(tmp_path):
    def found(prompt):
        path, draws = str(tmp_path / "desk.py"), Draws("desk", list)
        module = {
            "__file__": path,
            "make": lambda: create_agent(Graph.model, system_prompt=prompt()),
        }
        draws.start()
        try:
            exec(compile("desk = make()", path, "exec"), module)
        finally:
            draws.stop()
        return draws.found()

    assert not found(lambda: "Help.")
    assert found(lambda: f"Keep your notes in {uuid4()}.")
