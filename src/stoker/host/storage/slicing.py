"""Encoding and decoding a long history a little at a time. The bytes are those of one call."""

from collections.abc import Awaitable, Callable, Generator, Iterable, Iterator, Sequence
from copy import copy
from typing import Any, TypeVar

from msgspec import Raw
from msgspec.structs import asdict

from stoker.host.storage import packing
from stoker.host.storage.carried import Carried, ChatLabel
from stoker.host.storage.history import RECORD_BYTES, History, weight
from stoker.host.storage.records import Record
from stoker.net import bulk
from stoker.protocol.outcomes import Entry

T = TypeVar("T")

Sliced = Generator[int, None, T]
"""Work that yields about how many bytes it has handled each time that it can be interrupted."""
Breathe = Callable[[int], Awaitable[None]]
"""Is told of each such size, and gives the event loop a turn when they add up to enough."""

_ARRAY, _MAP = b"\xdd", b"\xdf"
"""MessagePack's markers. A length of 32 bits follows each."""


async def drive(work: Sliced[T], breathe: Breathe) -> T:
    while True:
        try:
            size = next(work)
        except StopIteration as end:
            result: T = end.value
            return result
        await breathe(size)


def finish(work: Sliced[T]) -> T:
    """Do it all at once."""
    while True:
        try:
            next(work)
        except StopIteration as end:
            result: T = end.value
            return result


def slices(values: Iterable[T], weigh: Callable[[T], int]) -> Iterator[tuple[list[T], int]]:
    """Runs of values that make up a slice, and the weight of each run."""
    run: list[T] = []
    size = 0
    for value in values:
        run.append(value)
        if (size := size + weigh(value)) >= packing.SLICE_BYTES:
            yield run, size
            run, size = [], 0
    if run:
        yield run, size


def _weigh_bytes(value: bytes | memoryview | Raw) -> int:
    return RECORD_BYTES + len(value)


def _members(run: Sequence[Any] | dict[str, Any], size: int) -> list[bytes]:
    """An array or map of about `size` bytes, without its header, which depends on its length."""
    large = size > bulk.COPIED_BYTES_MAX
    first, *rest = bulk.fragments(run, packing.encode) if large else [packing.encode(run)]
    return [first[1 if len(run) < 16 else 3 if len(run) < 1 << 16 else 5 :], *rest]


def _array(values: list[T], weigh: Callable[[T], int]) -> Generator[bytes, None, int]:
    """Returns the weight of the values as they were when encoded."""
    yield _ARRAY + len(values).to_bytes(4)
    total = 0
    for run, size in slices(values, weigh):
        total += size
        yield from _members(run, size)
    return total


def encode(value: History | list[Record]) -> Iterator[bytes]:
    """A history is encoded as it is now, although records are applied to it meanwhile."""
    if not isinstance(value, History):
        return _array(value, weight)
    if value.loaded_size <= packing.SLICE_BYTES:
        return iter([packing.encode(value)])
    fields = {name: copy(field) for name, field in asdict(value).items()}
    fields["journals"] = {agent: journal[:] for agent, journal in value.journals.items()}
    for name in "loans", "decided", "suspects":
        fields[name] = {agent: dict(each) for agent, each in fields[name].items()}
    return _history_fields(fields, value.sealed_size)


def _history_fields(fields: dict[str, Any], size: int) -> Iterator[bytes]:
    """A later record can empty an entry that has yet to be encoded, so its size is counted anew,
    from the `size` of what is sealed."""
    yield _MAP + len(fields).to_bytes(4)
    journals, restarts = fields.pop("journals"), fields.pop("restarts")
    yield packing.encode("journals") + _MAP + len(journals).to_bytes(4)
    for agent, journal in journals.items():
        yield packing.encode(agent)
        size += yield from _array(journal, weight)
    yield packing.encode("restarts") + _MAP + len(restarts).to_bytes(4)
    for agent, restart in restarts.items():
        size += weight(restart)
        yield from _members({agent: restart}, weight(restart))
    carried = fields.pop("carried")
    yield packing.encode("carried") + _MAP + len(carried).to_bytes(4)
    for agent, each in carried.items():
        size += each.size
        yield packing.encode(agent) + _ARRAY + len(each.__struct_fields__).to_bytes(4)
        yield packing.encode(each.chats) + packing.encode(each.size)
        yield _ARRAY + len(each.lists).to_bytes(4)
        for pieces in each.lists:
            yield from _array(pieces, _weigh_bytes)
    yield packing.encode("events")
    size += yield from _array(fields.pop("events"), lambda event: _weigh_bytes(event[1]))
    yield packing.encode("inbox")
    size += yield from _array(fields.pop("inbox"), len)
    ids = fields.pop("message_ids")
    yield packing.encode("message_ids") + _MAP + len(ids).to_bytes(4)
    for run, run_size in slices(ids.items(), lambda _: RECORD_BYTES):
        size += run_size
        yield from _members(dict(run), run_size)
    ends_size = sum(weight(record) for record in (fields["opened"], fields["finished"]) if record)
    ends_size += sum(loan.size for loans in fields["loans"].values() for loan in loans.values())
    ends_size += fields["traces_bytes"] + sum(map(len, fields["asked"].values()))
    ends_size += sum(map(len, fields["replaced"].values()))
    ends_size += sum(len(each) for steps in fields["decided"].values() for each in steps.values())
    yield from _members(fields | {"size": size + ends_size}, ends_size)


def _decoding(array: bytearray | Raw, kind: Any) -> Sliced[list[Any]]:
    """Finding where the members begin is not sliced. It takes about 0.1 s for a million."""
    values: list[Any] = []
    for run, size in slices(packing.decode(array, list[Raw]), _weigh_bytes):
        if size > bulk.COPIED_BYTES_MAX:  # Joining them would copy a large value once more.
            values += (packing.decode(each, kind) for each in run)
        else:
            values += packing.decode(packing.encode(run), list[kind])
        yield size
    return values


def _decoding_bytes(array: Raw) -> Sliced[list[bytes]]:
    """As `_decoding`, with one copy in place of two."""
    values: list[bytes] = []
    for run, size in slices(packing.decode(array, list[memoryview]), _weigh_bytes):
        values += map(bytes, run)
        yield size
    return values


def decoding_records(data: bytearray) -> Sliced[list[Record]]:
    if len(data) <= packing.SLICE_BYTES:
        return packing.decode(data, list[Record])
    return (yield from _decoding(data, Record))


def decoding_history(data: bytearray) -> Sliced[History]:
    if len(data) <= packing.SLICE_BYTES:
        return packing.decode(data, History)
    fields = packing.decode(data, dict[str, Raw])
    journals, events, inbox = (fields.pop(name) for name in ("journals", "events", "inbox"))
    carried = fields.pop("carried", None)
    yield packing.SLICE_BYTES
    history = packing.decode(packing.encode(fields), History)
    outlines = dict[str, tuple[list[ChatLabel], int, list[Raw]]]
    for agent, (chats, size, lists) in packing.decode(carried, outlines).items() if carried else ():
        history.carried[agent] = each = Carried(chats, size, [])
        for pieces in lists:
            each.lists.append((yield from _decoding_bytes(pieces)))
    by_agent = packing.decode(journals, dict[str, Raw])
    yield packing.SLICE_BYTES
    for agent, journal in by_agent.items():
        history.journals[agent] = yield from _decoding(journal, Entry)
    history.events = yield from _decoding(events, tuple[float, bytes])
    history.inbox = yield from _decoding(inbox, bytes)
    return history
