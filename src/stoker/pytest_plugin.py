"""The `rehearse` fixture. Pytest loads this in every project, so it imports little until used."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import TYPE_CHECKING, Any

import pytest

if TYPE_CHECKING:
    from stoker.testing import Rehearsal


@pytest.fixture
def rehearse() -> Iterator[Callable[..., Rehearsal]]:
    """Takes the arguments of `stoker.testing.Rehearsal`, and closes it after the test."""
    from stoker.testing import Rehearsal

    with ExitStack() as stack:

        def start(*args: Any, **options: Any) -> Rehearsal:
            return stack.enter_context(Rehearsal(*args, **options))

        yield start
