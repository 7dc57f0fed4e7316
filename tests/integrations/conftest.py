import os

import pytest

import stoker

# No framework may send anything anywhere, even if its integration fails to stop it.
os.environ.update(OPENAI_AGENTS_DISABLE_TRACING="1", LANGSMITH_TRACING="false", DO_NOT_TRACK="1")


@pytest.fixture
def play(rehearse):
    """Rehearses a function as a durable agent, with the tools of `app.py`."""
    from tests.integrations.app import app

    def play(kind, main, script=(), **rest):
        own = stoker.App("one")
        own.routines = app.routines
        agent = own.agent(kind.integration.durable(main))
        return rehearse(own, agent, models={"coder": script}, **rest)

    return play
