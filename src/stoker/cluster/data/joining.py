"""What a process settles with the ledgers before any of its nodes starts."""

import logging
from collections.abc import Iterator, Sequence
from functools import partial

from stoker.cluster.data.identity import RUNNING_NODES, Identity, Mark
from stoker.cluster.data.shape import SHAPE_KEY, Shape, check_shape, stamp_once, until_answered
from stoker.cluster.data.usage import record_usage
from stoker.config import ClusterConfig, NodeConfig
from stoker.errors import ConfigError
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Guard, Ledger, Put, Range
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.membership import DRAINING, Member, Membership
from stoker.net.ports import check_free
from stoker.net.tcp import TcpEndpoint
from stoker.protocol import stored

log = logging.getLogger(__name__)


async def join(
    config: ClusterConfig,
    nodes: Sequence[NodeConfig],
    ledgers: Sequence[Ledger],
    warnings: dict[str, str],
) -> str:
    """Wait for the ledgers, and return the cluster's id. Raises `ConfigError` if the nodes or one
    of the ledgers belong to another cluster. Later trouble of that kind goes in `warnings`."""
    for node in nodes:  # One whose address is taken may be a stray, and must leave no trace.
        check_free(node.name, node.address)
    marks = [Mark(config, node.name) for node in nodes]
    membership = Membership(ledgers[0], "")
    await until_answered(membership.refresh)
    enrolled = list(membership.members.values())
    identity = await until_answered(partial(_identify, config, marks, ledgers, enrolled))
    for ledger in ledgers:
        if isinstance(ledger, EtcdLedger):
            stamp = await _read_identity(ledger)
            ledger.insist_on(stamp or b"", partial(_note_verdict, warnings))
    for node in nodes:
        await _refuse_a_twin(config, node, identity, membership.members)
    serves_clients = any(node.role == "host" for node in nodes)
    await until_answered(partial(record_usage, ledgers[0], config, serves_clients))
    for mark in marks:
        mark.set(identity.id)
    return identity.id


async def start_afresh(config: ClusterConfig, ledger: Ledger) -> None:
    """Make the one ledger of a stopped cluster a new cluster, and forget where its nodes were.
    Its folder may be a copy, with the original running at those addresses."""
    await check_shape([ledger], config.shards)
    await until_answered(partial(record_usage, ledger, config, True))
    put = Put(IDENTITY_KEY, stored.encode(Identity.draw(config)))
    guard = Guard(IDENTITY_KEY, await _read_identity(ledger))  # A late repeat then does nothing.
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
    """As it is stored, which may be in an earlier format than this release would write."""
    (found,) = await until_answered(partial(ledger.read, [Range.key(IDENTITY_KEY)]))
    return dict(found).get(IDENTITY_KEY)


async def _identify(
    config: ClusterConfig, marks: list[Mark], ledgers: Sequence[Ledger], enrolled: list[Member]
) -> Identity:
    """Nothing is written until every ledger has been found fit.

    Nodes stamp the ledgers first to last, shapes before identities, and then enrol. These are read
    in the opposite order, so a node that starts meanwhile cannot make a sound cluster look mixed.
    """
    founded = bool(enrolled) or any(await ledgers[0].read([Range.key(IDENTITY_KEY)]))
    keys = [Range.key(SHAPE_KEY), Range.key(IDENTITY_KEY)]
    found = [await ledger.read(keys) for ledger in reversed(ledgers)][::-1]
    used = [bool(shape) for shape, _ in found]
    held = [stored.decode(each[0][1], Identity) if each else None for _, each in found]
    for position, each in enumerate(held):
        for _, stamp in found[position][0]:
            stored.decode(stamp, Shape).require(Shape(config.shards, len(ledgers), position))
        if each not in (None, held[0]):
            raise _mixed(position, "belongs to another cluster than ledgers[0]")
        if used[position] > used[0]:
            raise _mixed(position, "holds another cluster's data, since ledgers[0] is empty")
    identity = held[0] or Identity.draw(config, marks[0].cluster)
    if held[0]:
        for mark in marks:
            identity.admit(config, mark, enrolled)
    elif enrolled:  # Data of release 0.3.0 has only its membership to go by.
        Identity(identity.id, {}, "").admit(config, marks[0], enrolled)
    if founded and not all(used):
        raise _mixed(used.index(False), "is empty, and this cluster kept sessions there")
    await check_shape(ledgers, config.shards)
    for position, ledger in enumerate(ledgers):
        stamped = held[position] or await stamp_once(ledger, IDENTITY_KEY, identity)
        if stamped != identity:  # Another node drew first, and its cluster must admit these.
            return await _identify(config, marks, ledgers, enrolled)
    return identity


def _mixed(position: int, problem: str) -> ConfigError:
    return ConfigError(f"ledgers[{position}] {problem}. Correct its addresses, or restore a backup")


async def _refuse_a_twin(
    config: ClusterConfig, node: NodeConfig, identity: Identity, enrolled: dict[str, Member]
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
