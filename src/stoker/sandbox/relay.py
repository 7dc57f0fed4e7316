"""A coroutine that stands between a task and its real one, to act each time that it wakes."""

from collections.abc import Coroutine, Generator
from typing import Any, TypeVar

T = TypeVar("T")


class CoroutineProxy(Coroutine[Any, Any, T]):
    """Subclasses set `_inner` and give `send`."""

    __slots__ = ("_inner",)
    _inner: Any

    def throw(self, *error: Any) -> Any:
        return self._inner.throw(*error)

    def close(self) -> None:
        self._inner.close()

    def __await__(self) -> Generator[Any, None, T]:
        raise TypeError("only a task drives a relay")

    def __getattr__(self, name: str) -> Any:
        return getattr(self._inner, name)
