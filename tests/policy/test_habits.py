"""A full pool keeps out only the sessions that are likely to use it."""

import pytest

from stoker.host.core.direct import root_of
from tests.policy.hosts import Host


def fill_sandboxes(host, root="builder"):
    for _ in range(40):
        host.call(host.agent(host.turn(root=root)), "tool")
    host.wait(10)


def test_an_agent_that_seldom_uses_a_pool_is_admitted_while_that_is_full():
    host = Host(sandboxes=1)
    for tool in ["tool", *[None] * 30]:
        host.teach(tool, 1, 1, "asker")
    fill_sandboxes(host)
    host.call(host.agent(host.turn(root="asker")), "tool")
    assert host.knock(20, root="asker") == 20


def test_an_agent_whose_few_users_of_a_pool_fill_it_is_refused():
    host = Host(sandboxes=1)
    for _ in range(100):
        host.teach(None, 0, 1, "asker")
    fill_sandboxes(host, "asker")
    assert not host.knock(root="asker")


@pytest.mark.parametrize(("tool", "admitted"), [(None, 20), ("tool", 0)])
def test_an_agent_that_is_kept_out_can_show_that_it_has_changed(tool, admitted):
    host = Host(sandboxes=1)
    for _ in range(50):
        host.teach("tool", 0, 1, "asker")
    fill_sandboxes(host)
    host.wait(60)
    for _ in range(40):
        if host.knock(root="asker"):
            step = host.call(host.agent(host.turn(root="asker")), tool)
            if not tool:
                host.finish(step, 0.1)
                host.end(step.agent)
    host.wait(10)
    assert host.knock(20, root="asker") == admitted


def test_a_session_that_names_its_pool_is_judged_by_that_alone():
    host = Host(sandboxes=1)
    fill_sandboxes(host)
    assert host.knock(20, root=root_of("model")) == 20
    assert not host.knock(root=root_of("sandbox"))
