"""Whether a newer version of an app reads a restart's arguments as the older one wrote them."""

from collections.abc import Container, Mapping
from enum import Enum
from typing import Any

from stoker.workflow.chats import Chat
from stoker.workflow.encoding.notes import parts_of
from stoker.workflow.encoding.records import SEQUENCES, SETS, attributes_of, field_names
from stoker.workflow.prompts import Prompt


def is_unchanged(old: Any, new: Any, prompts: Mapping[str, Prompt], pools: Container[str]) -> bool:
    """Each version has its own classes, so fields and members are matched by their names.
    `prompts` and `pools` are the newer version's."""
    if isinstance(old, Chat):
        has_its_pool = old._model.pool in pools or not pools  # Its agents may name them.
        return isinstance(new, Chat) and has_its_pool and old._has_its_prompts_in(prompts)
    if isinstance(old, Enum) and isinstance(new, Enum):
        return _names(old) == _names(new) or (isinstance(old.value, str) and old.value == new.value)
    is_a_record = any(field_names(type(each)) is not None for each in (old, new))
    if is_a_record or all(map(_has_named_parts, (old, new))):
        before, after = _fields(old), _fields(new)
        if not before.keys() <= after.keys():
            return False
        pairs = [(before[name], after[name]) for name in before]
    elif isinstance(old, dict) and isinstance(new, dict) and len(old) == len(new):
        pairs = list(zip(old.items(), new.items(), strict=True))
    elif isinstance(old, SEQUENCES + SETS) and isinstance(new, SEQUENCES + SETS):
        if len(old) != len(new) or (isinstance(new, SETS) and not isinstance(old, SETS)):
            return False
        pairs = list(zip(parts_of(old).values(), parts_of(new).values(), strict=True))
    else:  # A NaN equals nothing, and nor does an instance of another version's class.
        return (_plain(old) == _plain(new)) is True or _look_alike(old, new)
    return all(is_unchanged(*pair, prompts, pools) for pair in pairs)


def _names(member: Enum) -> set[str]:
    """A flag may have several."""
    return set(str(member.name).split("|"))


def _has_named_parts(value: Any) -> bool:
    """Whether it is a named tuple, or an instance of a plain class, as a validator may make."""
    if isinstance(value, tuple):
        return hasattr(value, "_asdict")
    new: Any = type(value).__new__
    return new is object.__new__ and hasattr(value, "__dict__")


def _look_alike(old: Any, new: Any) -> bool:
    return type(old).__name__ == type(new).__name__ and repr(old) == repr(new)


def _fields(value: Any) -> dict[Any, Any]:
    if isinstance(value, tuple) and hasattr(value, "_asdict"):
        return dict(value._asdict())
    return value if isinstance(value, dict) else attributes_of(value)


def _plain(value: Any) -> Any:
    return value.value if isinstance(value, Enum) else value
