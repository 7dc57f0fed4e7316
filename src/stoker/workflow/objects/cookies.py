"""The cookies of a client that keeps them in Python's own jar, as httpx and requests do."""

from __future__ import annotations

import sys
from collections.abc import Iterator
from functools import cache, wraps
from typing import Any
from weakref import WeakSet

from stoker.workflow.objects.graph.layouts import ABSENT, attributes, space_of
from stoker.workflow.objects.places import Place

LINK = "<cookies>"
_FIELDS = (
    "version", "name", "value", "port", "port_specified", "domain", "domain_specified",
    "domain_initial_dot", "path", "path_specified", "secure", "expires", "discard", "comment",
    "comment_url", "_rest", "rfc2109",
)  # fmt: skip
"""The arguments of `Cookie`."""


def is_a_jar(cls: type) -> bool:
    return issubclass(cls, getattr(sys.modules.get("http.cookiejar"), "CookieJar", ()))


def jar_of(client: Any) -> Any:
    """None if it has none."""
    space = space_of(client) or {}
    held = space.get("cookies", space.get("_cookies"))
    found = (space_of(held) or {}).get("jar", held)
    return found if is_a_jar(type(found)) else None


class Jar(Place):
    """Each cookie is a variable. Without `whole`, only those that code sets count as changes."""

    __slots__ = ("_received", "_whole")

    def __init__(self, value: Any, whole: bool) -> None:
        super().__init__(value)
        self.library, self._whole, self._received = True, whole, _received()

    def _jar(self) -> Any:
        """Its client may have been given another, or may itself have been replaced."""
        if not (client := self.parent) or self.step != LINK:
            return self.value
        present = jar_of(_in_place_of(client))
        return sys.modules["http.cookiejar"].CookieJar() if present is None else present

    def _cookies(self) -> dict[str, Any]:
        with (jar := self._jar())._cookies_lock:
            return {f"<cookie {each.domain} {each.path}> {each.name}": each for each in jar}

    def read(self) -> dict[Any, Any]:
        found = {}
        for key, cookie in self._cookies().items():
            now, first = tuple(getattr(cookie, name) for name in _FIELDS), self.variables.get(key)
            found[key] = first if first == now else now
        return found

    def differences(self) -> dict[Any, Any]:
        found = super().differences()
        if self._whole or not found:
            return found
        cookies = self._cookies().items()
        return {k: found[k] for k, each in cookies if k in found and each not in self._received}

    def write(self, key: Any, value: Any) -> None:
        if value is not ABSENT:
            self._jar().set_cookie(sys.modules["http.cookiejar"].Cookie(*value))
        elif cookie := self._cookies().get(key):
            self._jar().clear(cookie.domain, cookie.path, cookie.name)

    def children(self) -> Iterator[tuple[Any, Any]]:
        return iter(())

    def title(self, key: Any = None) -> str:
        return super().title("cookies" if self.step == LINK else None)


def _in_place_of(place: Place) -> Any:
    """What its path leads to now."""
    parent, step = place.parent, place.step
    if parent is None or step in parent.links:
        return place.value
    holder = _in_place_of(parent)
    if type(step) is str:
        return (parent.read() if holder is parent.value else attributes(holder)).get(step)
    if type(step) is tuple and isinstance(holder, dict):
        return dict.get(holder, step[0])
    is_there = holder is parent.value and any(each is place.value for each in parent.read_items())
    return place.value if is_there else None


@cache
def _received() -> WeakSet[Any]:
    """The cookies that servers have sent since this was first called."""
    received = WeakSet[Any]()
    cls = sys.modules["http.cookiejar"].CookieJar
    plain = cls.make_cookies

    @wraps(plain)
    def noted(self: Any, response: Any, request: Any) -> Any:
        received.update(made := plain(self, response, request))
        return made

    cls.make_cookies = noted
    return received
