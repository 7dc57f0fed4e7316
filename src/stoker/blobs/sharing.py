"""Writing names to a store so that no body's bytes are sent twice."""

from collections.abc import Awaitable, Callable, Iterable, Mapping

from stoker.blobs.calls import batches
from stoker.blobs.interface import BlobMissing, Blobs, Names
from stoker.blobs.names import body_of, parse_name


def first_of_each_body(names: Iterable[str]) -> dict[str, str]:
    """Map each name to the first that has the same bytes, which may be itself."""
    firsts: dict[str, str] = {}
    return {name: firsts.setdefault(body_of(name) or name, name) for name in names}


def distinct(names: Iterable[str]) -> Names:
    """The first name of each body, in order."""
    return [name for name, first in first_of_each_body(names).items() if name == first]


def distinct_bytes(names: Iterable[str]) -> int:
    return sum(parse_name(name).size for name in distinct(names))


async def link_or_put(
    target: Blobs,
    names: Iterable[str],
    read: Callable[[Names], Awaitable[Mapping[str, bytes]]],
    held: set[str],
) -> None:
    """Make the names durable, and add each to `held` once it is. Only the bodies that the store
    lacks are read. One that `read` leaves out is passed over, with all its names."""
    firsts = first_of_each_body(name for name in names if name not in held)
    own = distinct(firsts)
    for batch in (*batches(it for it in own if not body_of(it)), *batches(filter(body_of, own))):
        if not (body_of(batch[0]) and await _links(target, batch)):
            await target.put(blobs := await read(batch))
            batch = [*blobs]
        held.update(batch)
    if twins := [name for name, first in firsts.items() if name != first and first in held]:
        await target.link(twins)
        held.update(twins)


async def _links(target: Blobs, names: Names) -> bool:
    try:
        await target.link(names)
    except BlobMissing:
        return False
    return True
