"""Cuts many writes into transactions."""

from collections.abc import Iterator

from stoker.ledger.interface import Items, Put


def in_batches(items: Items, count_max: int, bytes_max: int) -> Iterator[list[Put]]:
    """An item that is larger than `bytes_max` gets a batch of its own."""
    batch, size = list[Put](), 0
    for key, value in items:
        if batch and (len(batch) == count_max or size + len(key) + len(value) > bytes_max):
            yield batch
            batch, size = [], 0
        batch.append(Put(key, value))
        size += len(key) + len(value)
    if batch:
        yield batch
