"""A step's timing as its agent sees it. An agent may emit that, so it is part of the rules."""

from typing import Any

from msgspec import defstruct, structs

from stoker.protocol.outcomes import Timing
from stoker.workflow.rules import current_rules

_EARLIER_FIELDS = [(each.name, each.type, each.default) for each in structs.fields(Timing)[:10]]
_Earlier = defstruct("Timing", _EARLIER_FIELDS, array_like=True, gc=False)


def shown_timing(timing: Timing) -> Any:
    if current_rules() >= 3:
        return timing
    return _Earlier(*structs.astuple(timing)[: len(_EARLIER_FIELDS)])
