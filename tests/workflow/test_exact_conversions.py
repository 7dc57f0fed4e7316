"""A conversion that would change a value is refused, from rules 5 on."""

from collections import defaultdict
from datetime import date, datetime, time, timedelta

import msgspec
import pytest
from pydantic import BaseModel, create_model
from typing_extensions import TypedDict

from stoker.errors import BadRequest
from stoker.workflow.calls import Parked
from stoker.workflow.encoding.checked import checked_codec
from stoker.workflow.encoding.codecs import codec_for
from stoker.workflow.rules import following
from tests.workflow.driver import Driver, model


def sent(kind, value):
    codec = checked_codec(kind)
    return codec.decode(codec.encode(value, "it"), "it")


@pytest.mark.parametrize(
    ("kind", "lossy", "exact"),
    [
        (float, "9007199254740993", "9007199254740992"),
        (float, "12345678901234567.89", "0.10"),
        (float, "1e999", "1e23"),
        (date, "2031-01-01T00:00:00+09:00", "2031-01-01T00:00:00.000Z"),
        (datetime, "2031-12-31T23:59:59.999999999Z", "2031-12-31T23:59:59.999999000Z"),
        (time, "23:59:58.0000001", "23:59:58.000001"),
        (timedelta, "PT1.0000001S", "PT1.5S"),
    ],
)
def test_text_is_not_rounded(kind, lossy, exact):
    model = create_model("Holder", it=(kind, ...))
    sent(model, {"it": exact})
    with pytest.raises(BadRequest, match=r"would (round|lose)"):
        sent(model, {"it": lossy})
    with pytest.raises(BadRequest, match=r"would (round|lose)"):
        checked_codec(model).receive(b'{"it": "%s"}' % lossy.encode(), "it")
    with following(4):
        sent(model, {"it": lossy})


class Sort(TypedDict, total=False):
    date: int
    price: int


class Query(BaseModel):
    limits: defaultdict[str, int]
    sorts: list[Sort]


def test_a_defaultdict_keeps_its_default_or_is_refused():
    assert sent(Query, Query(limits=defaultdict(lambda: 0), sorts=[])).limits["new"] == 0
    with pytest.raises(BadRequest, match="default_factory"):
        sent(Query, Query(limits=defaultdict(lambda: 100), sorts=[]))


def test_a_typed_dict_in_a_model_keeps_its_order():
    (query := Query(limits={}, sorts=[])).sorts.append({"price": 1, "date": -1})
    assert list(sent(Query, query).sorts[0]) == ["price", "date"]


def test_an_old_sessions_schema_does_not_depend_on_what_ran_before():
    with following(2):
        one, other = (codec_for(kind).schema() for kind in (int | list[str], list[str] | int))
    assert one != other


def asking(kind, rules):
    async def main():
        return type(await model.ask("which?", returns=kind)).__name__

    return Driver(main, rules=rules)


MODELS = [create_model(name) for name in ("Refund", "Swap", "Gift")]
STRUCTS = [msgspec.defstruct(name, [], tag=True) for name in ("Refund", "Swap", "Gift")]


@pytest.mark.parametrize("rules", [1, 2])
@pytest.mark.parametrize("members", [MODELS, STRUCTS])
@pytest.mark.parametrize("in_a_list", [False, True])
def test_an_old_session_that_sent_another_order_replays_as_it_ran(rules, members, in_a_list):
    refund, swap, gift = members
    kinds, reply = [swap | gift | refund, refund | swap | gift, refund | swap], '{"type": "Swap"}'
    first, replay, changed = (asking(list[it] if in_a_list else it, rules) for it in kinds)
    assert first.out[0].fingerprint != replay.out[0].fingerprint
    first.say(0, f"[{reply}]" if in_a_list else reply, finish_reason="stop")
    replay.feed(*first.journal, replaying=True)
    assert replay.result == first.result == ("list" if in_a_list else "Swap")
    with pytest.raises(Parked):
        changed.feed(*first.journal, replaying=True)
