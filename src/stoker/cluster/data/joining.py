"""What a process settles with the ledgers before any of its nodes starts."""

import asyncio
import logging
import secrets
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from stoker.cluster.data.admission import copy_facts, elder, mixed, refuse_if_lost
from stoker.cluster.data.catching_up import catch_up
from stoker.cluster.data.departures import Departures
from stoker.cluster.data.identity import RUNNING_NODES, ClusterIdentity, Mark
from stoker.cluster.data.served_with import SERVED_WITH_KEY, record_served_with
from stoker.cluster.data.shape import (
    SHAPE_KEY,
    check_shape,
    read_shape,
    renew_format,
    stamp_once,
    until_answered,
)
from stoker.config import ClusterConfig, NodeConfig
from stoker.errors import ConfigError
from stoker.host.cluster.atlas import Atlas
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Guard, Ledger, Put, Range, read_key
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.membership import DRAINING, TICKET_KEY, EnrolledNode, Membership
from stoker.net.ports import check_free
from stoker.net.tcp import TcpEndpoint
from stoker.protocol import stored
from stoker.settings import JOINED_HOSTS

log = logging.getLogger(__name__)


_ADMISSION_POLL_S = 0.5


class Joined(NamedTuple):
    cluster: str
    founders: int


async def join(
    config: ClusterConfig,
    nodes: Sequence[NodeConfig],
    ledgers: Sequence[Ledger],
    warnings: dict[str, str],
    is_newcomer: bool = False,
    *,
    has_twin: bool = False,
) -> Joined:
    """Wait for the ledger of the nodes' cell. The others are needed only at its first start.
    Raises `ConfigError` if the nodes or a ledger belong to another cluster. Later trouble of that
    kind goes in `warnings`. A process that `has_twin` is to replace the one at its address."""
    for node in () if has_twin else nodes:  # One whose address is taken must leave no trace.
        check_free(node.name, node.address)
    marks, cell = [Mark(config, node.name) for node in nodes], nodes[0].cell
    by_cell = dict(zip(config.cells, ledgers, strict=True))
    membership = Membership(ledger := by_cell[cell], secrets.token_hex(6))
    await until_answered(membership.refresh)
    enrolled = list(membership.members.values())
    if not await _read_identity(ledger):
        await until_answered(partial(_begin, config, marks[0], by_cell, cell))
    stamp = await _read_identity(ledger) or b""
    identity = stored.decode(stamp, ClusterIdentity)
    shape = await until_answered(partial(read_shape, ledger))
    shape.require(config.shards, cell)
    await until_answered((atlas := Atlas(ledger)).refresh)
    hosts = {address for card in atlas.cards.values() for address in card.hosts}
    for mark in marks:
        identity.admit(config, mark, enrolled, hosts)
    if isinstance(ledger, EtcdLedger):
        ledger.insist_on(stamp, partial(_note_verdict, warnings))
    for node in nodes:
        if is_newcomer:
            _refuse_a_taken_name(node.name, membership)
        await _refuse_a_twin(config, node, identity, membership.members)
    if len(ledgers) > 1:
        await until_answered(partial(_part_from_the_others, config, by_cell, cell, membership))
    serves_clients = any(node.role == "host" for node in nodes)
    await until_answered(partial(record_served_with, ledger, config, serves_clients))
    if serves_clients and is_newcomer and JOINED_HOSTS not in membership.settings.entries:
        await until_answered(partial(membership.settings.change, JOINED_HOSTS, stored.encode(True)))
    if serves_clients:
        await until_answered(partial(renew_format, ledger))
        # An old disk may take a cell for retired that has been added again, so all are asked.
        others = {number: it for number, it in by_cell.items() if number != cell}
        await catch_up(ledger, others, [Departures(config, it.name, identity.id) for it in nodes])
    for mark in marks:
        mark.set(identity.id)
    return Joined(identity.id, shape.ledgers)


async def start_afresh(config: ClusterConfig, *ledgers: Ledger) -> None:
    """Make the ledgers of a stopped cluster a new cluster, and forget where its nodes were.
    Its folder may be a copy, with the original running at those addresses."""
    await check_shape(ledgers, config.shards)
    await stamp_once(ledgers[0], TICKET_KEY, secrets.token_bytes(32))
    put = Put(IDENTITY_KEY, stored.encode(ClusterIdentity.draw(config)))
    for cell, ledger in enumerate(ledgers):
        if cell:
            await until_answered(partial(copy_facts, ledgers[0], ledger, cell))
        await until_answered(partial(record_served_with, ledger, config, True))
        guard = Guard(IDENTITY_KEY, await _read_identity(ledger))  # So a late repeat does nothing.
        membership = Membership(ledger, "")
        await until_answered(membership.refresh)
        drains = [Range.key(DRAINING + name.encode()) for name in _renamed(config, membership)]
        await until_answered(partial(ledger.txn, [guard], [put, *RUNNING_NODES, *drains]))


def _renamed(config: ClusterConfig, membership: Membership) -> Iterator[str]:
    """The drained names that now stand for nodes with other instances than they had."""
    for node in config.nodes:
        if node.name in membership.draining:
            member = membership.members.get(node.name)
            had = {each.name for each in member.instances} if member else set()
            if any(each.name not in had for each in node.instances):
                yield node.name


async def _read_identity(ledger: Ledger) -> bytes | None:
    """Return the identity's stored bytes, which may be in an earlier format."""
    return await until_answered(partial(read_key, ledger, IDENTITY_KEY))


async def _begin(
    config: ClusterConfig, mark: Mark, ledgers: Mapping[int, Ledger], cell: int
) -> None:
    """Give the cell's ledger an identity: a new one, or that of the cluster that it founded with
    the others. If it did not, wait until it is added.

    Every founder's shape is stamped before any identity, and the first ledger's identity before the
    rest. So once any ledger has an identity, one with no shape is new or has lost its data.
    """
    ledger = ledgers[cell]
    source = await elder(ledgers, cell) or await _found(config, mark, list(ledgers.values()))
    if await read_key(ledger, SHAPE_KEY) is None:
        await refuse_if_lost(source, ledger, cell)
        log.warning("cell %d waits to be made part of the cluster: run `stoker cell add`", cell)
        while not await read_key(ledger, IDENTITY_KEY):  # noqa: ASYNC110
            await asyncio.sleep(_ADMISSION_POLL_S)
    identity = stored.decode(await _read_identity(source) or b"", ClusterIdentity)
    if not await read_key(ledger, IDENTITY_KEY):
        identity.admit(config, mark, [])
        await stamp_once(ledger, IDENTITY_KEY, identity)


async def _found(config: ClusterConfig, mark: Mark, ledgers: Sequence[Ledger]) -> Ledger:
    """Returns the first ledger, which then has an identity. Another node's may be the one kept."""
    if config.cells != list(range(len(ledgers))):
        raise ConfigError("the cells of a new cluster are numbered from 0, with no gaps")
    identity = ClusterIdentity.draw(config, mark.cluster)
    await (membership := Membership(ledgers[0], "")).refresh()
    if membership.members and not await read_key(ledgers[0], IDENTITY_KEY):
        # Data of release 0.3.0 has only its membership to go by.
        ClusterIdentity(identity.id, {}, "").admit(config, mark, membership.members.values())
    used = [await read_key(ledger, SHAPE_KEY) is not None for ledger in reversed(ledgers)][::-1]
    if any(used) and not used[0]:
        raise mixed(used.index(True), "holds another cluster's data, since cell 0's is empty")
    if membership.members and not all(used):
        raise mixed(used.index(False), "is empty, and this cluster kept sessions there")
    await check_shape(ledgers, config.shards)
    await stamp_once(ledgers[0], TICKET_KEY, secrets.token_bytes(32))
    await stamp_once(ledgers[0], IDENTITY_KEY, identity)
    return ledgers[0]


async def _part_from_the_others(
    config: ClusterConfig, ledgers: Mapping[int, Ledger], cell: int, membership: Membership
) -> None:
    """A node may have served another cell, as every node of release 0.4.0 served the first."""
    ledger, own = ledgers[cell], config.of_cell(cell)
    if await read_key(ledger, SERVED_WITH_KEY) is None and (source := await elder(ledgers, cell)):
        await (theirs := Membership(source, "")).refresh()
        for name in theirs.draining & {each.name for each in own.nodes + own.instances}:
            await membership.set_draining(name, True)
        await copy_facts(source, ledger, cell)
    for node in config.nodes:
        if node.cell != cell and node.name in membership.members:
            await membership.retire(node.name)
            await membership.refresh()


def _refuse_a_taken_name(name: str, membership: Membership) -> None:
    """A name belongs to its latest claimant, so the newcomer would put another out of use."""
    others = [it for it in membership.members.values() if not (it.joined and it.name == name)]
    instances = (each.name for member in others for each in member.instances)
    if name in {*(member.name for member in others), *instances, *membership.servers}:
        raise ConfigError(f"the cluster already has a node or a server named {name}")


async def _refuse_a_twin(
    config: ClusterConfig,
    node: NodeConfig,
    identity: ClusterIdentity,
    enrolled: dict[str, EnrolledNode],
) -> None:
    """A node may move to another address. But if it still answers at the last one, then this is
    a copy of its file and folder."""
    last = enrolled.get(node.name)
    others = [each.address for each in enrolled.values() if each is not last]
    if last is None or last.address in (*others, node.address):
        return
    endpoint = TcpEndpoint(node.address, config.tls, identity.id)
    try:
        if await endpoint.reaches(last.address):
            raise ConfigError(
                f"the cluster in this file's ledger already has a {node.name}, running at "
                f"{last.address}. If that is another cluster, correct [[ledgers]]. To move the "
                "node, stop it there first"
            )
    finally:
        await endpoint.close()


def _note_verdict(warnings: dict[str, str], address: str, objection: str) -> None:
    topic, text = f"ledger {address}", f"The ledger member at {address} is not used: {objection}."
    if not objection:
        warnings.pop(topic, None)
    elif warnings.get(topic) != text:
        warnings[topic] = text
        log.warning("%s", text)
