"""Whether a newer version of an app reads a restart's arguments as the older one wrote them."""

from collections.abc import Mapping, Sequence
from enum import Enum
from typing import Any, Protocol

import msgspec

from stoker.errors import StokerError
from stoker.workflow.calls import Offer
from stoker.workflow.chats import Chat
from stoker.workflow.encoding.notes import parts_of
from stoker.workflow.encoding.records import SEQUENCES, SETS, attributes_of, field_names
from stoker.workflow.handles import Agent, StatefulObject
from stoker.workflow.prompts import Prompt
from stoker.workflow.rules import CONTRACT_RULES, current_rules, following
from stoker.workflow.tooling import Routine


class Version(Protocol):
    @property
    def agents(self) -> Mapping[str, Agent[Any]]: ...
    @property
    def routines(self) -> Mapping[str, Routine]: ...
    @property
    def prompts(self) -> Mapping[str, Prompt]: ...
    @property
    def pools(self) -> Sequence[str]: ...

    def check_args(self, agent: str, args: bytes) -> None: ...


def why_unfit(
    older: Version | None, newer: Version, agent: str, fields: dict[str, msgspec.Raw], offer: Offer
) -> str:
    """Empty if `newer` may take these arguments. Without the version that wrote them, it need only
    take them as it would from a client, which is without dropping or changing any part."""
    try:
        with following(max(current_rules(), CONTRACT_RULES)):  # A refusal must not park.
            newer.check_args(agent, msgspec.json.encode(fields))
        new = newer.agents[agent].signature.decode_fields(fields)
        old = (older or newer).agents[agent].signature.decode_fields(fields)
        for name in fields:
            if isinstance(old[name], StatefulObject):
                if why := _why_object_is_unfit(old[name], new[name], older, newer, offer):
                    return f"the object `{name}` {why}"
            elif not is_unchanged(old[name], new[name], newer):
                return f"it would not get the argument `{name}` as it was"
    except (StokerError, RecursionError) as error:
        return str(error)
    return ""


def _why_object_is_unfit(
    old: StatefulObject, new: Any, older: Version | None, newer: Version, offer: Offer
) -> str:
    if not isinstance(new, StatefulObject) or new._name != old._name:
        return f"is a {old._name}"
    if (routine := newer.routines.get(new._state.method)) is None or routine.constructor is None:
        return "has no methods"
    before = older.routines.get(old._state.method) if older else None
    if before and _has_files(before) and not _has_files(routine):
        return "has files, so its class still needs `directory`"
    if (snapshot := offer.snapshots.get(old._id[1])) is None:
        routine.constructor.decode(old._state.init_args)  # It has yet to be constructed.
        return ""
    return (why := routine.why_parked(snapshot)) and f"cannot be loaded: {why}"


def _has_files(routine: Routine) -> bool:
    return bool(routine.keeping and routine.keeping.directory)


def is_unchanged(old: Any, new: Any, newer: Version) -> bool:
    """Each version has its own classes, so fields and members are matched by their names."""
    if isinstance(old, Chat):
        has_its_pool = old._model.pool in newer.pools or not newer.pools  # Agents may name them.
        return isinstance(new, Chat) and has_its_pool and old._has_its_prompts_in(newer.prompts)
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
    return all(is_unchanged(old_part, new_part, newer) for old_part, new_part in pairs)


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
