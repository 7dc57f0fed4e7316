"""An outcome that is a model server's own fault does not count while another server may do better.

Each such attempt rules out one more server, so a call that all of them fail still ends.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from msgspec import json

from stoker.host.core.fleet import InstanceState
from stoker.host.core.state import StepState, Tried
from stoker.protocol.outcomes import OK, Failure, Result
from stoker.protocol.signals import Instance

_NAMED_MAX = 8


def candidates(step: StepState, servers: Mapping[str, InstanceState]) -> list[InstanceState]:
    """List the servers that may take a step, preferring any that have not failed it."""
    tried = step.tried or Tried()
    able = [
        server
        for name, server in servers.items()
        if server.up
        and server.instance.pool == step.pool
        and server.instance.context_tokens >= tried.needs_tokens
        and name not in tried.unsound
    ]
    return [server for server in able if server.instance.name not in tried.failed] or able


def rule_out(
    step: StepState, result: Result, name: str, servers: Mapping[str, InstanceState]
) -> bool:
    """Note a failure or a cut reply. True: its server is to blame, and another may do better."""
    tokens = servers[name].instance.context_tokens if name in servers else 0
    outgrew = tokens > 0 and _outgrew(result, tokens)
    if result.status is OK and not outgrew:
        return False
    tried = step.tried = step.tried or Tried()
    tried.failed.add(name)
    if result.unsound:
        tried.unsound.add(name)
    if outgrew:
        tried.needs_tokens = max(tried.needs_tokens, tokens + 1)
    return (result.unsound or outgrew) and bool(candidates(step, servers))


def _outgrew(result: Result, tokens: int) -> bool:
    if result.status is not OK:
        return json.decode(result.value, type=Failure).kind == "ContextTooLong"
    # Engines keep the last token or two of a context for themselves.
    return result.timing.prompt_tokens + result.timing.output_tokens >= tokens - 2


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
