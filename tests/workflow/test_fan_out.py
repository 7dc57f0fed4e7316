"""A future inside a larger argument is checked once, however many calls take it."""

import asyncio
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Annotated, Any, Generic, TypedDict, TypeVar

import msgspec
import pytest
from pydantic import AfterValidator, BaseModel, Field

import stoker
from stoker.workflow.encoding.reading import JsonReader
from tests.workflow.doors import answer, going, structure, tool_of
from tests.workflow.driver import Driver, model
from tests.workflow.test_ordinary_values import PARIS, Patch, counted
from tests.workflow.test_random_values import samples

T = TypeVar("T")
Doc, MADE = counted()


@dataclass
class Query(Generic[T]):
    docs: T
    number: int = 0


class Keyed(TypedDict):
    docs: Doc
    number: int


class Packed(msgspec.Struct):
    docs: Doc
    number: int


class Search(BaseModel):
    docs: list[int]
    limit: int = Field(1, gt=0)


@dataclass
class Doubling:
    docs: list[int]
    cents: int

    def __post_init__(self):
        self.cents *= 100


def taken(kind, gives, value, around, calls=1):
    """The arguments of calls that take `around(future, n)`."""
    source, tool = tool_of(gives=gives), tool_of(kind)

    async def main():
        future = source()
        await asyncio.gather(*[tool(around(future, n)) for n in range(calls)])

    d = Driver(main)
    data = source.signature.result.encode(value, "the result")
    MADE.clear()
    answer(d, 0, data)
    assert len(MADE) < 10
    return [tool.signature.decode(going(d).out[1 + n].args)["value"] for n in range(calls)]


@pytest.mark.parametrize(
    ("kind", "around"),
    [
        (tuple[Doc, int], lambda doc, n: (doc, n)),
        (tuple[int, list[Doc]] | None, lambda doc, n: (n, [doc, doc])),
        (dict[str, Doc], lambda doc, n: {str(n): doc}),
        (Query[Doc], Query),
        (Keyed, lambda doc, n: {"number": n, "docs": doc}),
        (Packed, Packed),
    ],
)
def test_the_calls_share_the_work_of_checking_it(kind, around):
    expected = [around(Doc(), n) for n in range(50)]
    assert structure(taken(kind, Doc, Doc(), around, 50)) == structure(expected)


def test_so_do_those_whose_argument_takes_another_type():
    assert taken(Query[Doc], Doc, Doc(), lambda doc, n: {"docs": doc}, 50)[7] == Query(Doc())
    assert taken(Any, Doc, Doc(), lambda doc, n: {"q": (doc, n)}, 50)[7] == {"q": [{}, 7]}


def test_so_do_those_that_give_a_dict_for_a_model(monkeypatch):
    reads, read = [], JsonReader.read
    monkeypatch.setattr(JsonReader, "read", lambda *args: reads.append(args[1]) or read(*args))
    got = taken(Search, list[int], [7], lambda docs, n: {"docs": docs, "limit": f"{n + 1}"}, 50)
    assert got == [Search(docs=[7], limit=n + 1) for n in range(50)]
    assert sum(b"[7]" in data for data in reads) < len(got) + 10


def test_a_field_may_have_an_annotation_that_cannot_be_hashed():
    @dataclass
    class Tagged:
        docs: Annotated[list[int], ["a tag"]]

    assert taken(Tagged, list[int], [1], lambda docs, n: Tagged(docs)) == [Tagged([1])]


def test_so_do_prompts():
    async def main():
        docs = tool_of(gives=Doc)()
        await asyncio.gather(*[model.ask({"docs": docs, "n": n}) for n in range(50)])

    d = Driver(main)
    MADE.clear()
    answer(d, 0, b"{}")
    assert len(MADE) < 10
    assert d.prompt(8) == ['{"docs":{},"n":7}']


def test_each_part_keeps_its_notes():
    times = [datetime(2031, 1, 1, tzinfo=PARIS) + timedelta(days=n) for n in range(300)]
    kind = tuple[Patch, Query[list[datetime]]]
    (got,) = taken(kind, list[datetime], times, lambda future, n: (Patch(id=n), Query(future)))
    assert structure(got) == structure((Patch(id=0), Query(times)))


@pytest.mark.parametrize(
    ("kind", "around"),
    [
        (tuple[list[int], int], lambda future, n: (future, "text")),
        (tuple[list[str], int], lambda future, n: (future, n)),
        (tuple[list[int], int], lambda future, n: (future, n, n)),
        (tuple[list[int], float], lambda future, n: (future, 2**53 + 1)),
        (dict[str, list[int]], lambda future, n: {n: future}),
        (Query[list[int]], lambda future, n: {"docs": future, "other": n}),
        (Query[list[int]], lambda future, n: {"number": future}),
        (Any, Query),
        (Search, lambda future, n: {"docs": future, "limit": 0}),
        (Search, lambda future, n: {"docs": future, "limt": 1}),
        (Search, lambda future, n: {"limit": future}),
        (Doubling, lambda future, n: Doubling(future, 5)),
        (Annotated[list[Any], AfterValidator(lambda _: 1 / 0)], lambda future, n: [future]),
    ],
)
def test_what_would_change_is_still_refused(kind, around):
    with pytest.raises(stoker.BadRequest):
        taken(kind, list[int], [1], around)


@pytest.mark.parametrize("odd", [False, True])
def test_any_value_arrives_whole_inside_an_argument_or_is_refused(odd):
    count = 0
    for seed, kind, value in samples(range(3000, 3300), odd):
        try:
            got = taken(tuple[kind, Query[kind]], kind, value, lambda f, n: (value, Query(f)))  # noqa: B023
        except stoker.BadRequest:
            assert odd, seed
        else:
            count += 1
            assert structure(got) == structure([(value, Query(value))]), seed
    assert count > 200
