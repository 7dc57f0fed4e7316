import re
from pathlib import Path

from tests.policy.hosts import Host


def test_the_manuals_policy_keeps_a_tenant_together_and_serves_paying_ones_first():
    page = (Path(__file__).parents[2] / "docs" / "policy.md").read_text()
    names = {}
    exec(re.search(r"```python\n(.*?)```", page, re.DOTALL)[1], names)
    host, seen = Host(names["policy"], models=8), {}
    for tenant in ["acme", "initech", "umbrella", "hooli"] * 5:
        agent = host.agent()
        agent.turn.tenant = tenant
        step = host.call(agent)
        seen.setdefault(tenant, set()).add(step.instance)
        assert host.dispatcher.hint(step, 0.0).priority == (tenant != "acme")
        assert host.call(agent, "tool").instance.startswith("s")
    assert all(len(servers) == 1 for servers in seen.values())
    assert len(set.union(*seen.values())) > 1
