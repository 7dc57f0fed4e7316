"""Open bugs in the state of objects."""

import pytest

from tests.workflow.processes import nodes, source, write


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rehearsal has only one process")
def test_a_library_s_private_state_ends_with_a_rehearsed_call(tmp_path):
    write(tmp_path, main=source("UP = threading.Event()", use="return [UP.is_set(), UP.set()]"))
    with nodes(1) as [node]:
        assert node.rehearse(tmp_path, "ab") == node.run(tmp_path, "ab")[0]
