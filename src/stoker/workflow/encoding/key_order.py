"""Pydantic reads a `TypedDict` in the order of its class. This puts back the order as sent."""

from typing import Any

from stoker.workflow.encoding import records
from stoker.workflow.encoding.writing import parse
from stoker.workflow.rules import EXACT_RULES, current_rules


def declared_orders(kind: Any) -> list[list[str]]:
    """The keys of each `TypedDict` within a type."""
    classes = map(records.class_of, records.all_types_within(kind))
    return [list(cls.__annotations__) for cls in classes if records.is_typed_dict(cls)]


def restore_order(value: Any, data: bytes, orders: list[list[str]]) -> None:
    """`value` was read from `data`. A dict that a validator has sorted is left as it is."""
    pairs = [(value, parse(data))] if current_rules() >= EXACT_RULES else []
    for back, sent in pairs:
        if type(sent) not in (list, dict):
            continue
        if records.is_root_model(kind := type(back)):
            pairs.append((back.root, sent))
        elif type(sent) is list:
            if isinstance(back, records.SEQUENCES) and len(back) == len(sent):
                pairs += zip(back, sent, strict=True)
        elif isinstance(back, dict):
            if back.keys() == sent.keys() and any(_follows(back, order) for order in orders):
                back.update({key: back.pop(key) for key in sent})
            if len(back) == len(sent):
                pairs += zip(back.values(), sent.values(), strict=True)
        elif records.field_names(kind) is not None:
            names, fields = records.json_names(kind), records.fields_of(back)
            pairs += ((fields.get(names.get(key, key)), item) for key, item in sent.items())


def _follows(keys: dict[Any, Any], order: list[str]) -> bool:
    return [key for key in order if key in keys] == [*keys]
