"""Dataclasses with aliases: a plain one has its holder's, and older sessions know none."""

import dataclasses
from datetime import date
from decimal import Decimal
from typing import Any

import pydantic
import pytest
from pydantic import AliasGenerator, BaseModel, ConfigDict, Field
from pydantic.alias_generators import to_camel, to_pascal

import stoker
from stoker.workflow.encoding.clients import write_message
from tests.workflow.doors import CLIENTS, INSIDE, as_an_event, by_http, received

CAMEL = ConfigDict(alias_generator=to_camel, populate_by_name=True)
DOORS = [*INSIDE, *CLIENTS, as_an_event]


@dataclasses.dataclass(frozen=True)
class Address:
    zip_code: str = ""
    _floor_number: int = 0


@dataclasses.dataclass
class Homes:
    all_homes: dict[str, list[Address | None]]


@pydantic.with_config(ConfigDict(alias_generator=to_pascal, populate_by_name=True))
@dataclasses.dataclass
class Office:
    post_address: Address


class Plain(BaseModel):
    post_address: Address


def user(kind, config=CAMEL):
    return pydantic.create_model("User", __config__=config, home=(kind, ...))


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize(
    "home",
    [
        Address("1", 2),
        Homes({"first_one": [Address("1"), None]}),
        Office(Address("1")),
        Plain(post_address=Address("1")),
    ],
)
def test_a_plain_dataclass_arrives_inside_a_model_with_generated_aliases(door, home):
    kind = user(type(home))
    assert door(kind, kind(home=home)).home == home


def test_it_takes_the_keys_that_pydantic_reads_and_no_others():
    by_alias = user(Address, ConfigDict(alias_generator=to_camel))
    assert by_http(by_alias, b'{"home":{"zipCode":"1"}}').home == Address("1")
    assert by_http(user(Address), b'{"home":{"zip_code":"1"}}').home == Address("1")
    for kind, key in (
        (by_alias, b"zip_code"),
        (user(Address), b"zip"),
        (user(Address, {}), b"zipCode"),
    ):
        with pytest.raises(stoker.BadRequest, match=key.decode()):
            by_http(kind, b'{"home":{"%b":"1"}}' % key)


@pytest.mark.parametrize("own", [{}, {"alias_generator": to_camel}])
def test_one_that_chooses_to_ignore_other_keys_still_does(own):
    @pydantic.with_config(ConfigDict(extra="ignore", **own))
    @dataclasses.dataclass
    class Town:
        name: str

    assert by_http(user(Town), b'{"home":{"name":"Oslo","size":7}}').home == Town("Oslo")


def test_under_a_one_way_alias_an_event_does_not_give_it_its_default():
    kind = user(Address, ConfigDict(alias_generator=AliasGenerator(serialization_alias=to_camel)))
    assert as_an_event(kind, kind(home=Address())).home == Address()
    with pytest.raises(stoker.BadRequest, match="does not read it"):
        as_an_event(kind, kind(home=Address("1")))


@pydantic.dataclasses.dataclass(config=CAMEL)
class Order:
    dry_run: bool = False
    unit_price: Decimal = Decimal(0)
    due_day: date | None = None
    ship_to: Address = Address()


@pydantic.dataclasses.dataclass
class Page:
    page_size: int = Field(20, alias="pageSize")


@dataclasses.dataclass
class Batch:
    all_orders: list[Order]


ORDER = Order(True, Decimal("1.50"), date(2031, 1, 1), Address("1"))


@pytest.mark.parametrize("rules", [1, 2, 3])
@pytest.mark.parametrize(
    ("kind", "sent"),
    [
        (Order, ORDER),
        (Order | None, ORDER),
        (Page, Page(pageSize=5)),
        (dict[str, Order], {"first_one": ORDER}),
        (Batch, Batch([ORDER, Order()])),
        (held := user(Order), held(home=ORDER)),
    ],
)
def test_a_session_of_any_rules_gets_a_pydantic_dataclasss_aliased_fields(rules, kind, sent):
    assert received(kind, write_message(sent), rules=rules) == sent


@pytest.mark.parametrize("rules", [1, 2])
def test_an_older_session_reads_a_message_without_notes_as_it_always_has(rules):
    assert received(Order, b'{"dry_run":true}', rules=rules).dry_run
    assert not received(Order, b'{"dryRun":true}', rules=rules).dry_run
    assert received(Any, b'{"dryRun":true}', rules=rules) == {"dryRun": True}
