"""Making an empty ledger a further cell of a cluster, or taking a retired cell back."""

import secrets
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

from stoker.cluster.data.served_with import SERVED_WITH_KEY
from stoker.cluster.data.shape import SHAPE_KEY, Shape, read_shape
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.gateway.ids import SPARES_KEY
from stoker.host.cluster.atlas import Atlas, retired_entry
from stoker.host.cluster.standing import (
    CELL_ID_KEY,
    RETIREMENT_KEY,
    admitted_id,
    id_of,
    id_setting,
    is_replaced,
)
from stoker.host.storage.privacy import PRIVATE_KEY
from stoker.ledger import large_values
from stoker.ledger.interface import Guard, Ledger, LedgerUnavailable, Put, Range, Write, read_key
from stoker.ledger.retry import with_retries
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.membership import LINEAGE, TICKET_KEY, Membership
from stoker.protocol import stored
from stoker.protocol.cells import Card, TableEntry
from stoker.protocol.sharding import encode_owned

_FACTS = (SERVED_WITH_KEY, LINEAGE, PRIVATE_KEY, SPARES_KEY, TICKET_KEY)
"""The keys that are true of the whole cluster. Each cell reads its own copy."""


async def admit(config: ClusterConfig, ledgers: Mapping[int, Ledger], cell: int) -> None:
    """The cell begins with no shards, and its nodes stop waiting. It is safe to repeat."""
    await with_retries(partial(_admit, config, ledgers, cell))


async def _admit(config: ClusterConfig, ledgers: Mapping[int, Ledger], cell: int) -> None:
    ledger, source = ledgers[cell], await elder(ledgers, cell)
    if source is None:
        raise ConfigError("no other cell in the file has run yet, so just start every node")
    identity, theirs = await read_key(source, IDENTITY_KEY) or b"", Atlas(source)
    await theirs.refresh()
    if await read_key(ledger, SHAPE_KEY) is None:
        await refuse_if_lost(source, ledger, cell)
        await copy_facts(source, ledger, cell)
        shape = Put(SHAPE_KEY, stored.encode(Shape((await read_shape(source)).shards, 0, cell)))
        id = Put(CELL_ID_KEY, stored.encode(secrets.token_hex(8)))
        await ledger.txn([Guard(SHAPE_KEY, None)], [shape, id, Put(IDENTITY_KEY, identity)])
    if await read_key(ledger, IDENTITY_KEY) != identity:
        raise mixed(cell, "belongs to another cluster")
    (await read_shape(ledger)).require(config.shards, cell)
    if await is_replaced(ledger, cell, source):
        if cell in theirs.cards:
            raise mixed(cell, "is that of a retired cell, whose number another cell now has")
        settings = Membership(source, secrets.token_hex(6)).settings
        await settings.change(id_setting(cell), await id_of(ledger))
    if cell not in theirs.cards:
        own = config.of_cell(cell)
        hosts = sorted(node.address for node in own.nodes if node.role == "host")
        await theirs.set_card(cell, Card(own.ledgers[0], hosts, encode_owned((), config.shards)))
    await Atlas(ledger).table.merge(theirs.table.entries)
    await _end_retirement(ledger, cell, source)


async def _end_retirement(ledger: Ledger, cell: int, source: Ledger) -> None:
    """The entry outranks even a mark that a `retire` which still runs has yet to write."""
    retirement, name = await read_key(ledger, RETIREMENT_KEY), retired_entry(cell)
    await (own := Atlas(ledger)).refresh()
    marks = [own.table.entries[name]] if cell in own.removed else []
    marks += [stored.decode(retirement, TableEntry)] if retirement else []
    if marks:
        for atlas in Atlas(source), own:
            await atlas.table.merge({name: TableEntry(max(marks).at_us + 1, b"")})
        await ledger.txn([Guard(RETIREMENT_KEY, retirement)], [Range.key(RETIREMENT_KEY)])


async def elder(ledgers: Mapping[int, Ledger], cell: int) -> Ledger | None:
    """The first other ledger that holds a live cell. None if all answer, and none does."""
    others, answers = [ledger for other, ledger in ledgers.items() if other != cell], 0
    for ledger in others:
        with suppress(LedgerUnavailable):
            if await read_key(ledger, IDENTITY_KEY) and not await read_key(ledger, RETIREMENT_KEY):
                return ledger
            answers += 1
    if answers < len(others):
        raise LedgerUnavailable("a cell's first start needs the ledgers of the other cells")
    return None


async def refuse_if_lost(source: Ledger, ledger: Ledger, cell: int) -> None:
    """A cell whose ledger is empty may be new, or may have lost its sessions."""
    await (atlas := Atlas(source)).refresh()
    founded = cell < (await read_shape(source)).ledgers and cell not in atlas.removed
    founded = founded and await admitted_id(source, cell) is None
    if (founded or cell in atlas.cards) and await read_key(ledger, SHAPE_KEY) is None:
        raise mixed(cell, "is empty, and this cluster kept sessions there")


async def copy_facts(source: Ledger, ledger: Ledger, cell: int) -> None:
    """Release 0.4.0 kept these only in the first of its ledgers."""
    await (theirs := Membership(source, "")).refresh()
    await Membership(ledger, f"cell-{cell}").settings.merge(theirs.settings.entries)
    new, last = [Guard(SERVED_WITH_KEY, None)], list[Write]()
    for key in _FACTS:
        if value := large_values.joined(key, await large_values.read(source, key)):
            *parts, writes = large_values.transactions(key, value)
            for part in parts:
                await ledger.txn(new, part)
            last += writes
    await ledger.txn(new, last)


def mixed(cell: int, problem: str) -> ConfigError:
    return ConfigError(
        f"the ledger of cell {cell} {problem}. Correct its addresses, or restore a backup"
    )
