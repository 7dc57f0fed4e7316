"""Open bugs in the state of objects."""

import pytest

from tests.workflow.processes import nodes, source, write


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the test's process adopts no orphan")
def test_a_rehearsal_refuses_a_call_that_leaves_a_detached_program(tmp_path):
    write(tmp_path, main=source(use="os.system('sleep 60 &')"))
    with nodes(1) as [node]:
        assert "running" in str(node.rehearse(tmp_path, "a"))
