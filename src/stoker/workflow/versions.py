"""Whether a newer version of an app reads a restart's arguments as the older one wrote them."""

from collections.abc import Mapping
from enum import Enum
from typing import Any

from stoker.workflow.chats import Chat
from stoker.workflow.encoding.notes import parts_of
from stoker.workflow.encoding.records import SEQUENCES, SETS, attributes_of, field_names
from stoker.workflow.prompts import Prompt


def is_unchanged(old: Any, new: Any, prompts: Mapping[str, Prompt]) -> bool:
    """Each version has its own classes. The newer has already refused fields that it lacks."""
    if isinstance(old, Chat):
        return isinstance(new, Chat) and old._has_its_prompts_in(prompts)
    if any(field_names(type(each)) is not None for each in (old, new)):
        before, after = _fields(old), _fields(new)
        pairs = [(before[name], after[name]) for name in before.keys() & after.keys()]
    elif isinstance(old, dict) and isinstance(new, dict) and len(old) == len(new):
        pairs = list(zip(old.items(), new.items(), strict=True))
    elif isinstance(old, SEQUENCES + SETS) and isinstance(new, SEQUENCES + SETS):
        if len(old) != len(new) or (isinstance(new, SETS) and not isinstance(old, SETS)):
            return False
        pairs = list(zip(parts_of(old).values(), parts_of(new).values(), strict=True))
    elif type(old).__name__ == type(new).__name__:
        return not isinstance(old, dict)
    else:
        return (_plain(old) == _plain(new)) is True
    return all(is_unchanged(*pair, prompts) for pair in pairs)


def _fields(value: Any) -> dict[Any, Any]:
    return value if isinstance(value, dict) else attributes_of(value)


def _plain(value: Any) -> Any:
    return value.value if isinstance(value, Enum) else value
