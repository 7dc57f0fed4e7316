"""Compares the versions that engines tell."""

import re


def at_least(version: str, release: tuple[int, int, int]) -> bool | None:
    """None for a build from source, which says 0.0.0 or 0.1.dev, and for no version at all."""
    match = re.match(r"(\d+)\.(\d+)\.(\d+)", version)
    numbers = tuple(map(int, match.groups())) if match else ()
    return numbers >= release if any(numbers) else None
