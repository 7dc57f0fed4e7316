"""A list of byte strings, written as its differences from an earlier list.

A conversation restarts at each turn with nearly the arguments that it had. Loading it applies
hundreds of patches in a row, so they work on lists of pieces and never copy the text. That rules
out zstd's patches. See journal/restart-at-each-turn.md.
"""

Patch = list[bytes | tuple[int, int]]
"""New items, and the start and end of each run of old ones."""

PIECE_BYTES = 1024


def patched(old: list[bytes], patch: Patch) -> list[bytes]:
    new: list[bytes] = []
    for part in patch:
        if isinstance(part, bytes):
            new.append(part)
        else:
            new += old[part[0] : part[1]]
    return new


def _keep(patch: Patch, start: int, end: int) -> None:
    if patch and isinstance(last := patch[-1], tuple) and last[1] == start:
        patch[-1] = last[0], end
    elif start < end:
        patch.append((start, end))


def between_lists(old: list[bytes], new: list[bytes], shared: int = 0) -> Patch:
    """Both are known to begin with the same `shared` items."""
    patch: Patch = []
    _keep(patch, 0, shared)
    places, at = {item: place for place, item in enumerate(old[shared:], shared)}, shared
    for item in new[shared:]:
        if (at < len(old) and old[at] == item) or (at := places.get(item, len(old))) < len(old):
            _keep(patch, at, at := at + 1)
        else:
            patch.append(item)
    return patch


def to_bytes(old: list[bytes], new: bytes) -> Patch:
    """A patch whose pieces, joined, are `new`. It finds the old pieces that keep their order."""
    patch: Patch = []
    place = at = 0
    while place < len(old):
        if not new.startswith(old[place], at):
            if (found := _next_match(old, place, new, at)) is None:
                break
            patch += _cut(new, at, found[1])
            place, at = found
        _keep(patch, place, place + 1)
        place, at = place + 1, at + len(old[place])
    return patch + _cut(new, at, len(new))


def _next_match(old: list[bytes], place: int, new: bytes, at: int) -> tuple[int, int] | None:
    """A search that fails reads all the rest of `new`, so each skips twice as far as the last."""
    last = len(old) - 1
    skips = (0, *(1 << power for power in range((last - place).bit_length())))
    # The last piece holds the closing brackets, so it seldom stays. Those just before it do.
    for later in (*(place + skip for skip in skips), max(last - 2, place)):
        if len(old[later]) >= PIECE_BYTES // 2 and (start := new.find(old[later], at)) >= 0:
            while later > place and new.endswith(old[later - 1], at, start):
                later, start = later - 1, start - len(old[later - 1])
            return later, start
    return None


def _cut(data: bytes, start: int, end: int) -> Patch:
    return [data[at : min(at + PIECE_BYTES, end)] for at in range(start, end, PIECE_BYTES)]
