"""Giving up frames that no member has, as after a start alone whose survivor missed the last ones.

A lost frame may have held a piece of any shard whose span covers it, and later records build on
that piece. So each such shard's log is cut before the frame. Its sessions go back to that point,
unless their rows are newer.
"""

import asyncio
from contextlib import suppress
from functools import partial

from stoker.config import ClusterConfig, LedgerConfig, split_address
from stoker.errors import ConfigError
from stoker.frames import runs
from stoker.frames.runs import Runs
from stoker.host.shards.heads import decode_head
from stoker.host.storage.merging import whole_logs, with_ends
from stoker.host.storage.owner_versions import new_versions
from stoker.host.storage.records import head_key, log_key, log_prefix, log_seq
from stoker.host.storage.sources import ShardSources
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.frame_keys import FRAME_KEYS, Sources, Span, closings, sources_in, tips_in
from stoker.ledger.interface import Guard, Ledger, Put, Range, read_key
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor import reports
from stoker.protocol import stored
from stoker.protocol.bindings import binding_key, decode_bindings
from stoker.protocol.sharding import shard_of

_CONNECT_S = 2.0


async def give_up_lost_frames(config: ClusterConfig, cell: int) -> str:
    """Returns the text to show. It can be broken off and run again."""
    if (table := next((each for each in config.ledgers if each.cell == cell), None)) is None:
        raise ConfigError(f"the file has no ledger for cell {cell}")
    await _require_nodes_stopped(config, cell)
    ledger = EtcdLedger(table, config.tls)
    try:
        held = await _held_by_running_members(ledger, table, config)
        count = await with_retries(partial(cut_logs, ledger, held, config.shards))
    finally:
        await ledger.close()
    if not count:
        return "The running members have every frame, so nothing was changed."
    return f"Cut the logs of {count:,} shards before their first lost frames. Start the nodes."


async def _require_nodes_stopped(config: ClusterConfig, cell: int) -> None:
    """They would remember what the ledger is about to forget, such as who holds a sandbox."""

    async def answers(address: str) -> bool:
        with suppress(OSError):
            async with asyncio.timeout(_CONNECT_S):
                _, writer = await asyncio.open_connection(*split_address(address))
            writer.close()
            return True
        return False

    nodes = [node for node in config.nodes if node.cell == cell]
    said = await asyncio.gather(*(answers(node.address) for node in nodes))
    if running := [node.name for node, is_up in zip(nodes, said, strict=True) if is_up]:
        raise ConfigError(f"{', '.join(running[:5])} must be stopped first, as must every node")


async def _held_by_running_members(
    ledger: EtcdLedger, table: LedgerConfig, config: ClusterConfig
) -> dict[str, Runs]:
    """Raises unless each of them answers, so that a slow one does not pass for a lost one."""
    await with_retries(partial(ledger.txn, [], []))
    held: dict[str, Runs] = {}
    for name, report in (await reports.gather(table, config.tls)).items():
        if report and not report.running:
            raise ConfigError(f"{name} may have the frames, and has yet to start. Wait, or stop it")
        listed = await with_retries(partial(ledger.frames.held_by, name)) if report else {}
        for log, frames in listed.items():
            held[log] = runs.union([*held.get(log, ()), *frames.runs])
    return held


async def cut_logs(ledger: Ledger, held: dict[str, Runs], shards: int) -> int:
    """Cut each shard's log before its first frame that is not `held`. Returns how many were cut."""
    items, bound = await ledger.read([FRAME_KEYS, Range.prefix(binding_key(""))])
    tips, count = tips_in(items), 0
    for shard, sources in with_ends(sources_in(items), tips).items():
        kept, broken = _before_gap(sources.spans, held)
        if broken:
            for it in decode_bindings(bound):  # The log may no longer know of them.
                if shard_of(it.session, shards) == shard:
                    await ledger.txn([], [Range.key(binding_key(it.session))])
            await _cut(ledger, shard, Sources(kept, sources.trimmed), broken.seq, tips)
            count += 1
    return count


def _before_gap(
    spans: tuple[Span, ...], held: dict[str, Runs]
) -> tuple[tuple[Span, ...], Span | None]:
    """What comes before the first lost frame, and the span that it is in."""
    for count, span in enumerate(spans):
        for first_lost, _ in runs.without([(span.first, span.last)], held.get(span.log, [])):
            start = [span._replace(last=first_lost - 1)] if first_lost > span.first else []
            return (*spans[:count], *start), span
    return spans, None


async def _cut(ledger: Ledger, shard: int, kept: Sources, seq: int, tips: dict[str, int]) -> None:
    """The gap is at `seq` or later, and after the last piece that is kept. Later keys go too."""
    pieces = (await whole_logs(ledger.frames, {}, {shard: kept}, tips))[shard]
    after = log_key(shard, max(seq, log_seq(pieces[-1][0]) + 1 if pieces else 0))
    before = await read_key(ledger, head_key(shard))
    old = decode_head(before)
    head = old.taken_by("") if old.state == "open" else old
    writes = [
        Range(after, Range.prefix(log_prefix(shard)).end),
        ShardSources(kept.spans if pieces else (), kept.trimmed).write(shard),
        Put(head_key(shard), stored.encode(head)),
        *closings([old.owner]),
        *new_versions([(shard, head)]),
    ]
    if not (await ledger.txn([Guard(head_key(shard), before)], writes)).ok:
        raise ConfigError(f"a host is using shard {shard}. Stop every node, and run this again")
