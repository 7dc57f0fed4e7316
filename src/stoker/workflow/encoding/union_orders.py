"""The requests that a session of loop rules 1 or 2 may have sent in place of a given one.

Releases up to 0.5.0 gave such a session a union's schema in the order that its process had met
first, and its journal holds a digest of that text. A replay has to find the order again.
"""

from collections.abc import Iterator
from functools import lru_cache
from itertools import combinations, islice, permutations, product
from types import UnionType
from typing import Any, Union, get_args, get_origin

from msgspec import json

from stoker.workflow.encoding.codecs import EarlierCodec

ORDERS_MAX = 720
"""It covers every order of a union of six members."""
_CHOICES = ("anyOf", "oneOf", "enum")
_Order = tuple[bytes, ...]


@lru_cache(maxsize=8)
def other_requests(request: bytes) -> set[bytes]:
    options = json.decode(request)
    return {
        json.encode(_reordered(options, {frozenset(it): it for it in orders}, by_use))
        for orders in islice(_other_orders(options), ORDERS_MAX)
        for by_use in (False, True)
    }


def as_sent(kind: Any, request: bytes) -> Any:
    """The type in that request's order, which decides how a reply that fits two members is read."""
    if get_origin(kind) in (Union, UnionType):
        for members in islice(permutations(get_args(kind)), ORDERS_MAX):
            other: Any = Union[members]  # noqa: UP007
            if json.encode(EarlierCodec(other).schema()) in request:
                return other
    return kind


def _fields(part: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(part, dict):
        yield from part.items()
        part = list(part.values())
    for each in part if isinstance(part, list) else ():
        yield from _fields(each)


def _members(name: str, value: Any) -> _Order:
    return tuple(map(json.encode, value)) if name in _CHOICES and isinstance(value, list) else ()


def _other_orders(options: Any) -> Iterator[tuple[_Order, ...]]:
    """Those that change the fewest and the smallest unions come first."""
    found = dict.fromkeys(_members(*field) for field in _fields(options))
    unions = sorted((each for each in found if len(each) > 1), key=len)
    for count in range(1, len(unions) + 1):
        for changed in combinations(unions, count):
            yield from product(*(islice(permutations(each), 1, ORDERS_MAX) for each in changed))


def _reordered(part: Any, orders: dict[frozenset[bytes], _Order], by_use: bool) -> Any:
    """Pydantic sorts its definitions and tags by name. msgspec lists them `by_use`."""
    if isinstance(part, list):
        return [_reordered(each, orders, by_use) for each in part]
    if not isinstance(part, dict):
        return part
    new = {}
    for name, value in part.items():
        order = orders.get(frozenset(_members(name, value)))
        new[name] = _reordered(list(map(json.decode, order)) if order else value, orders, by_use)
    if by_use and "$defs" in new:
        used: dict[str, Any] = {}
        _note_uses(new | {"$defs": {}}, new["$defs"], used)
        new["$defs"] = used | new["$defs"]
    if by_use and "anyOf" in new and (tags := new.get("discriminator", {}).get("mapping")):
        targets = [each.get("$ref") for each in new["anyOf"]]
        new["discriminator"]["mapping"] = {t: it for it in targets for t in tags if tags[t] == it}
    return new


def _note_uses(schema: Any, definitions: dict[str, Any], used: dict[str, Any]) -> None:
    for field, target in _fields(schema):
        name = str(target).rpartition("/")[2] if field == "$ref" else ""
        if name in definitions and name not in used:
            used[name] = definitions[name]
            _note_uses(used[name], definitions, used)
