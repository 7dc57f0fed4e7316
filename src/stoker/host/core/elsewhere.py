"""An outcome that is a model server's own fault rules that server out, and uses no retry.

The call goes to another server, or waits for one. See journal/one-server-fails-no-call.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from enum import Enum
from math import inf

from msgspec import json

from stoker.config import InstanceConfig
from stoker.host.core.fleet import InstanceState
from stoker.host.core.state import HostState, StepState, Tried
from stoker.protocol.outcomes import NOT_WAITED_OUT, OK, Failure, Result, Retry
from stoker.protocol.signals import Instance

LACKS_SETTING = ("NoPrivateCache", "UnknownEngine")
"""How a controller refuses a call that its server's settings do not allow."""
EITHER_SIDES = ("BadReply", "EmptyReply", "EngineError", "Unauthorized")
OPINIONS_MAX = 3
"""A call ends with one of those failures only once so many servers, or all, have failed it."""
UNMEASURED_MAX = 3
"""A prompt that is too long is tried on at most so many servers that list no length."""
OUTAGE_GAP_S = 30.0
"""Failures that lie further apart belong to two outages."""
DOWN_MIN_S = 5.0
"""A node that has just started may take this long to find that its server is up."""
_NAMED_MAX = 8


class Next(Enum):
    """What follows an attempt."""

    COUNT = "Its outcome counts against the call."
    MOVE = "The call goes to another server."
    WAIT = "The call waits, since a server that cannot take it now may do so later."


@dataclass(slots=True)
class Findings(Tried):
    unsuited: set[str] = field(default_factory=set)
    """They are sound, but cannot take this call."""
    unmeasured: set[str] = field(default_factory=set)
    """They list no length, and have found its prompt too long."""
    waits_since_s: float = inf
    waited_at_s: float = -inf
    """When it first and last had no sound server left, in this outage."""

    def wait(self, now: float) -> float:
        """Returns how long it has waited."""
        if now - self.waited_at_s > OUTAGE_GAP_S:
            self.waits_since_s = now
        self.waited_at_s = now
        return now - self.waits_since_s


def findings(step: StepState) -> Findings:
    if not isinstance(step.tried, Findings):
        step.tried = Findings()
    return step.tried


def candidates(step: StepState, servers: Mapping[str, InstanceState]) -> list[InstanceState]:
    """List the servers that may take a step, preferring any that have not failed it."""
    tried = findings(step)
    able = [it for it in _suited(step, servers) if it.up and it.instance.name not in tried.unsound]
    return [server for server in able if server.instance.name not in tried.failed] or able


def awaits_longer(step: StepState, servers: Mapping[str, InstanceState]) -> bool:
    """Whether its prompt has proved too long, and a server that may have room is only busy."""
    tried = findings(step)
    return bool(tried.needs_tokens or tried.unmeasured) and any(
        not (it.lost or (it.load and it.load.unsound)) for it in _suited(step, servers)
    )


def patience_s(step: StepState) -> float:
    """How long a call may wait for a sound server."""
    call = step.future.call
    if call.has_fallback:
        return DOWN_MIN_S
    return inf if call.timeout_s is None else call.timeout_s * (call.retries + 1)


def has_waited_out(step: StepState, state: HostState) -> bool:
    """Asked at each tick of a step that has no server. Only the time counts in which controllers
    say that its servers are down. A rate limit, or the loss of a node, fails only a call that has
    a fallback."""
    if step.chat is None or (limit_s := patience_s(step)) == inf:
        return False
    fleet, now = state.fleet, state.now
    if step.future.call.has_fallback:
        return findings(step).wait(now) >= limit_s
    servers = [it for it in fleet.servers.values() if it.instance.pool == step.pool]
    nodes = [it.node for it in servers]
    if not servers:  # A server that has yet to answer is in the file alone.
        names = {n.name for n in state.config.nodes for it in n.instances if it.pool == step.pool}
        nodes = [node for node in fleet.nodes.values() if node.member.name in names]
    if not (nodes and all(n.reports(now) for n in nodes) and all(it.lost for it in servers)):
        return False
    return findings(step).wait(now) >= max(limit_s, DOWN_MIN_S)


def _suited(step: StepState, servers: Mapping[str, InstanceState]) -> Iterator[InstanceState]:
    """Those that might take the step if they were up and sound."""
    tried = findings(step)
    for name, server in servers.items():
        if server.instance.pool == step.pool and not server.drained and name not in tried.unsuited:
            tokens = server.instance.context_tokens
            if tokens >= tried.needs_tokens if tokens else len(tried.unmeasured) < UNMEASURED_MAX:
                yield server


def rule_out(
    step: StepState,
    result: Result,
    name: str,
    servers: Mapping[str, InstanceState],
    configured: Iterable[InstanceConfig],
) -> Next:
    """Note a failure or a cut reply from the server `name`."""
    tokens = servers[name].instance.context_tokens if name in servers else 0
    if result.status is not OK:
        kind = json.decode(result.value, type=Failure).kind
    elif result.fills(tokens) and not (step.session.is_gateway and step.shown_s > -inf):
        # A gateway client that has seen the text keeps it, as no stream can take text back.
        kind = "ContextTooLong"
    else:
        return Next.COUNT
    tried = findings(step)
    tried.failed.add(name)
    if kind == "ContextTooLong" and tokens:
        tried.needs_tokens = max(tried.needs_tokens, tokens + 1)
    elif kind == "ContextTooLong" or kind in LACKS_SETTING:
        tried.unsuited.add(name)
        if kind == "ContextTooLong":
            tried.unmeasured.add(name)
    elif result.unsound:
        tried.unsound.add(name)
    else:
        return Next.MOVE if _needs_another_opinion(step, result, kind, servers) else Next.COUNT
    if candidates(step, servers):
        return Next.MOVE
    if kind in LACKS_SETTING:  # A server that has yet to answer is in the file alone.
        unseen = any(it.pool == step.pool and it.name not in servers for it in configured)
        waits = unseen or any(_suited(step, servers))
    elif kind == "ContextTooLong":
        waits = result.status is not OK and awaits_longer(step, servers)
    else:
        waits = kind not in NOT_WAITED_OUT and result.retry is not Retry.NEVER
    if not waits:
        return Next.COUNT
    tried.unsound.clear()
    tried.unsuited &= tried.unmeasured
    return Next.WAIT


def _needs_another_opinion(
    step: StepState, result: Result, kind: str, servers: Mapping[str, InstanceState]
) -> bool:
    """A server may pass canaries and fail real requests, so only other servers can tell."""
    is_last_try = result.retry is Retry.COUNTED and step.failures >= step.future.call.retries
    failed = findings(step).failed
    if not is_last_try or kind not in EITHER_SIDES or len(failed) >= OPINIONS_MAX:
        return False
    return any(server.instance.name not in failed for server in candidates(step, servers))


def context_warnings(servers: Mapping[str, InstanceState]) -> Iterator[str]:
    pools: defaultdict[str, list[Instance]] = defaultdict(list)
    for server in servers.values():
        if server.instance.context_tokens and server.usable:
            pools[server.instance.pool].append(server.instance)
    for pool, instances in pools.items():
        longest = max(instance.context_tokens for instance in instances)
        if short := sorted(each.name for each in instances if each.context_tokens < longest):
            more = f" and {len(short) - _NAMED_MAX} more" * (len(short) > _NAMED_MAX)
            yield (
                f"The pool {pool} has a context of {longest:,} tokens, but a shorter one on "
                f"{', '.join(short[:_NAMED_MAX])}{more}. Calls that outgrow it are sent again."
            )
