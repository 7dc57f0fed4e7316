"""A value that may outgrow a transaction, and is still replaced all at once.

KEY                   the value itself if it is small, and otherwise the name and count of its parts
KEY/NAME/NUMBER       a part

Parts are written first, and count only once the key names them.
"""

from hashlib import sha256

from stoker.ledger.interface import Guard, Items, Ledger, LedgerUnavailable, Put, Range, Write

PART_BYTES = 200_000
_IN_PARTS = b"\xff"
"""Any other value begins with the number of its format, so earlier releases ask for an upgrade."""


def ranges(key: bytes) -> tuple[Range, Range]:
    return Range.key(key), Range.prefix(key + b"/")


def joined(key: bytes, items: Items) -> bytes | None:
    """The value, from the items in its `ranges`."""
    found = dict(items)
    if (head := found.get(key)) is None or not head.startswith(_IN_PARTS):
        return head
    name, count = head[1:].split()
    try:
        return b"".join(found[b"%b/%b/%d" % (key, name, n)] for n in range(int(count)))
    except KeyError:
        raise LedgerUnavailable(f"{key.decode()} changed while it was being read") from None


def transactions(key: bytes, value: bytes, before: bytes | None = None) -> list[list[Write]]:
    """The writes that store a value, in order. `before` is what the key itself holds now."""
    _, parts = ranges(key)
    if len(value) <= PART_BYTES:
        return [[Put(key, value), parts]]
    # The name never recurs, so a writer that has stalled cannot name parts that are gone.
    name = sha256((before or b"") + value).hexdigest().encode()
    own, starts = Range.prefix(b"%b/%b/" % (key, name)), range(0, len(value), PART_BYTES)
    puts = (Put(own.start + b"%d" % n, value[at : at + PART_BYTES]) for n, at in enumerate(starts))
    head = Put(key, _IN_PARTS + b"%b %d" % (name, len(starts)))
    others = Range(parts.start, own.start), Range(own.end, parts.end)
    return [*(list[Write]([put]) for put in puts), [head, *others]]


async def read(ledger: Ledger, key: bytes) -> Items:
    return [item for items in await ledger.read(ranges(key)) for item in items]


async def swap(ledger: Ledger, key: bytes, items: Items, value: bytes) -> bool:
    """Store a value, unless it has changed since `items` were read. It is safe to repeat."""
    before = dict(items).get(key)
    for writes in transactions(key, value, before):
        if not (await ledger.txn([Guard(key, before)], writes)).ok:
            return False
    return True
