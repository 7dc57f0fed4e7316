"""A library may empty the environment and fill it again, as `mock.patch.dict` does."""

import pytest

from tests.workflow.processes import nodes, write

PATCHES = """
import dotenv
from unittest import mock
class It:
    def __init__(self): dotenv.load_dotenv("env")
    def use(self, x):
        with mock.patch.dict(os.environ, %s): pass
        return os.getenv("A_KEY"), os.getenv("MODEL")
"""


@pytest.mark.parametrize("patch", ["MODE=x", "A_KEY='sk-another-one', MODEL=x", "clear=True"])
def test_what_init_loaded_survives_a_library_that_sets_it_again(tmp_path, patch):
    write(tmp_path, main=PATCHES % patch)
    state = None
    with nodes(1) as [node]:
        for key in "sk-0123456789", "sk-0123456789", "sk-9876543210":
            (tmp_path / "env").write_text(f"A_KEY={key}\nMODEL=large-model-2")
            answers, state = node.run(tmp_path, ["a", "b"], state)
            assert answers == [[key, "large-model-2"]] * 2
            assert key.encode() not in state
