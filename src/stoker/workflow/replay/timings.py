"""A step's timing as its agent sees it. An agent may emit that, so it is part of the rules."""

from typing import Any

from msgspec import defstruct, structs

from stoker.protocol.outcomes import Timing

_FIELDS = [(each.name, each.type, each.default) for each in structs.fields(Timing)]
_UNTIL_2, _OF_3 = (defstruct("Timing", _FIELDS[:n], array_like=True, gc=False) for n in (10, 11))


def shown_timing(timing: Timing, rules: int) -> Any:
    """Return a timing with only the fields that sessions of rules 1 to 3 saw."""
    earlier = _OF_3 if rules == 3 else _UNTIL_2
    return earlier(*structs.astuple(timing)[: len(earlier.__struct_fields__)])
