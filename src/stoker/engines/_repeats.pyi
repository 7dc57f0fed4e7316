def scan(
    events: bytes, literals: tuple[bytes, ...], holes: bytes, count: int, /
) -> tuple[int, bytes, int, int, int, int]:
    """Of the first events that have this form, and whose counts go on from `count`: their size,
    their texts as a JSON array, how many tokens they list, the last of those, and the last's
    counts of the reply's tokens and of all. If the size is 0, the rest means nothing."""
