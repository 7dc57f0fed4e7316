"""Taking an emptied cell out of a cluster. Any step may be repeated, or overtaken by an admission.

See journal/cell-identity.md.
"""

import asyncio
import secrets
import time
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime

from stoker.errors import Conflict, Unavailable
from stoker.host.cluster.atlas import Atlas, retired_entry
from stoker.host.cluster.cells import ANSWER_WAIT_S
from stoker.host.cluster.standing import RETIREMENT_KEY
from stoker.host.moving.plan import PLAN_KEY
from stoker.host.moving.turns import turn
from stoker.host.operations.totals import PARTING, USED, Adder, parcel_of
from stoker.host.storage.bills import BILLS
from stoker.ledger.batching import in_batches
from stoker.ledger.interface import TXN_BYTES_MAX, TXN_OPS_MAX, Guard, Ledger, Put, Range, read_key
from stoker.membership import Membership
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry
from stoker.settings import PLACEMENT, SERVER

_UNDONE = "another command has changed the cells meanwhile, so this one stays. Run it again"


async def _new_mark(cell: int, ledgers: Iterable[Ledger]) -> TableEntry:
    """Make an entry that marks the cell as retired, and that outranks any in these ledgers."""
    at_us = time.time_ns() // 1000
    for atlas in map(Atlas, ledgers):
        await atlas.refresh()
        if last := atlas.table.entries.get(retired_entry(cell)):
            at_us = max(at_us, last.at_us + 1)
    return TableEntry(at_us, b"yes")


async def close_cell(ledgers: Mapping[int, Ledger], cell: int, plan: TableEntry) -> bytes:
    """Bar shards from a cell, if its plan is still the one given. Returns the retirement."""
    ledger, mark = ledgers[cell], await _new_mark(cell, ledgers.values())
    value = await read_key(ledger, PLAN_KEY)
    if value and stored.decode(value, TableEntry) == plan:
        put = Put(RETIREMENT_KEY, stored.encode(mark))
        await ledger.txn([Guard(PLAN_KEY, value), Guard(RETIREMENT_KEY, None)], [put])
    if (retirement := await read_key(ledger, RETIREMENT_KEY)) is None:
        raise Conflict(_UNDONE)
    return retirement


async def hand_over_usage(ledger: Ledger, cell: int, heir: Ledger, retirement: bytes) -> None:
    """Move a cell's totals. Each first becomes a parcel, which readers count once wherever it is.
    The pauses outlast a reading of all cells, so that none misses one or counts it twice."""
    await Adder(ledger, cell, datetime.now(UTC).date).add_up()
    for batch in await _batches(ledger, USED):
        name = b"." + secrets.token_hex(4).encode()
        parcels = [Put(PARTING + key + (b"" if parcel_of(key) else name), it) for key, it in batch]
        deletions = [Range.key(key) for key, _ in batch]
        await ledger.txn([Guard(*it) for it in batch], [*deletions, *parcels])
    if batches := await _batches(ledger, PARTING):
        await asyncio.sleep(ANSWER_WAIT_S)
        async with turn(ledger, f"retire.{secrets.token_hex(6)}"):  # A backup holds it too.
            for batch in batches:
                copies = [Put(key.removeprefix(PARTING), value) for key, value in batch]
                if not (await heir.txn([Guard(RETIREMENT_KEY, None)], copies)).ok:
                    raise Conflict(_UNDONE)
            await asyncio.sleep(ANSWER_WAIT_S)
            for batch in batches:
                deletions = [Range.key(key) for key, _ in batch]
                if not (await ledger.txn([Guard(RETIREMENT_KEY, retirement)], deletions)).ok:
                    raise Conflict(_UNDONE)
    if await read_key(ledger, RETIREMENT_KEY) != retirement:
        raise Conflict(_UNDONE)
    # In this order, since one of its hosts may be turning bills into totals.
    if any([await _batches(ledger, prefix) for prefix in (BILLS, USED, PARTING)]):
        raise Unavailable("the cell is still counting usage: send its clients to other hosts")


async def _batches(ledger: Ledger, prefix: bytes) -> list[list[Put]]:
    """Each leaves room to compare, delete and write all its keys in one transaction."""
    (items,) = await ledger.read([Range.prefix(prefix)])
    return list(in_batches(items, TXN_OPS_MAX // 3, TXN_BYTES_MAX // 3))


async def dismiss(ledger: Ledger, cell: int, others: Iterable[Ledger], retirement: bytes) -> None:
    """Have the other cells forget this one and its servers. If it has been added again meanwhile,
    that has written a later entry, which this one cannot undo."""
    await _forget(ledger, cell, others, stored.decode(retirement, TableEntry))
    if await read_key(ledger, RETIREMENT_KEY) != retirement:
        raise Conflict(_UNDONE)


async def dismiss_lost(cell: int, others: Sequence[Ledger]) -> None:
    """Have the other cells forget one whose own ledger has been lost."""
    await _forget(others[0], cell, others, await _new_mark(cell, others))


async def _forget(source: Ledger, cell: int, others: Iterable[Ledger], mark: TableEntry) -> None:
    """The settings in `source` say which servers the cell had."""
    await (own := Membership(source, "")).refresh()
    names = [SERVER + name for name, it in own.servers.items() if it.cell == cell]
    names += [PLACEMENT + name for name, it in own.placements.items() if it.cell == cell]
    removals = {name: TableEntry(own.settings.entries[name].at_us + 1, b"") for name in names}
    for other in others:
        await Membership(other, secrets.token_hex(6)).settings.merge(removals)
        await Atlas(other).table.merge({retired_entry(cell): mark})
