"""A dict's values of a union are checked one note at a time, and each key may have a note."""

from enum import Enum

import pydantic
import pytest

from stoker.workflow.encoding import unions
from tests.workflow.doors import as_an_event, by_send


class Failed(pydantic.BaseModel):
    why: str


class Grade(Enum):
    ABSENT = "absent"


Results = pydantic.RootModel[dict[str, Failed | int]]


@pytest.mark.parametrize("door", [by_send, as_an_event])
@pytest.mark.parametrize(
    ("kind", "sent"),
    [
        (Results, Results({f"k{n}": Failed(why="late") for n in range(100)})),
        (dict[str, Grade | float], {f"k{n}": Grade.ABSENT for n in range(100)}),
    ],
)
def test_a_dict_is_not_listed_anew_for_each_of_its_values(monkeypatch, door, kind, sent):
    parts_of, sizes = unions.parts_of, []

    def counting(value):
        sizes.append(len(parts := parts_of(value)))
        return parts

    monkeypatch.setattr(unions, "parts_of", counting)
    assert door(kind, sent) == sent
    assert 0 < sum(sizes) < 2_000
