"""Whether a ledger is the one that a cell's number stands for now.

A retired cell's machines may come back, and its number may have gone to another cell. So a ledger
records its own admission and retirement. See journal/cell-identity.md.
"""

from stoker.ledger.interface import Ledger, Range, read_key
from stoker.ledger.vetting import IDENTITY_KEY
from stoker.membership import SETTINGS
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry

CELL_ID_KEY = b"cluster/cell-id"
"""It is drawn when the ledger is added. Founders, and cells added before format 5, have none."""
RETIREMENT_KEY = b"cluster/retirement"
"""While a ledger has it, no plan may give its cell a shard. The value is the entry that marks the
cell as retired in the other cells' atlases."""


def id_setting(cell: int) -> str:
    """Name the setting that holds the id of the ledger that was last added as this cell."""
    return f"cells/id/{cell}"


async def id_of(ledger: Ledger) -> bytes:
    return await read_key(ledger, CELL_ID_KEY) or b""


async def admitted_id(ledger: Ledger, cell: int) -> bytes | None:
    """Read that setting. None if the number has only ever stood for a cell with no id."""
    entry = await read_key(ledger, SETTINGS + id_setting(cell).encode())
    return stored.decode(entry, TableEntry).value if entry else None


async def is_replaced(ledger: Ledger, cell: int, witness: Ledger) -> bool:
    """Whether the witness knows that another ledger has been given this one's number."""
    return (await admitted_id(witness, cell) or b"") != await id_of(ledger)


async def objection_to(ledger: Ledger, cell: int, own: Ledger) -> str:
    """Say why the ledger must not be given shards as that cell. Empty if it may be."""
    identity, retirement = await ledger.read([Range.key(IDENTITY_KEY), Range.key(RETIREMENT_KEY)])
    if dict(identity).get(IDENTITY_KEY) != await read_key(own, IDENTITY_KEY):
        return "its ledger belongs to another cluster"
    if retirement or await is_replaced(ledger, cell, own):
        return "its ledger is that of a retired cell"
    return ""
