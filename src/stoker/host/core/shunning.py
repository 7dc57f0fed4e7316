"""A session leaves a sandbox whose disk cannot hold its directory, if another may do better.

Only that session leaves, since its directory may be too large for every disk.
"""

from stoker.config import SANDBOX_POOL
from stoker.host.core.fleet import InstanceState
from stoker.host.core.state import HostState, SessionState

SHUN_S = 30.0
"""After this long, the session may try that sandbox again."""


def shun(session: SessionState, instance: str, state: HostState) -> bool:
    """Returns whether the session has another sandbox to try, now or once that is up."""
    shunned, now, servers = session.lease.shunned, state.now, state.fleet.servers
    shunned[instance] = now + SHUN_S
    listed = {it.name: it.pool for node in state.config.nodes for it in node.instances}
    listed |= {name: "" if it.drained else it.instance.pool for name, it in servers.items()}
    sandboxes = (name for name, pool in listed.items() if pool == SANDBOX_POOL)
    return any(shunned.get(name, now) <= now for name in sandboxes)


def in_place_of(instance: str, session: SessionState, state: HostState) -> list[InstanceState]:
    """List the sandboxes that the session prefers to this one. Empty unless it shuns it."""
    shunned, now = session.lease.shunned, state.now
    if shunned.get(instance, now) <= now:
        return []
    able = state.fleet.sandboxes_with(session.history.opened.version, now)
    return [server for server in able if shunned.get(server.instance.name, now) <= now]
