"""A tool gets its arguments as a Pydantic AI hook left them, or is not called."""

import math
from datetime import UTC, datetime
from decimal import Decimal
from enum import Enum
from io import StringIO
from threading import Event, Lock
from typing import Annotated, NamedTuple
from zoneinfo import ZoneInfo

import pydantic_ai
import pytest
from pydantic import (
    AfterValidator,
    BaseModel,
    Field,
    HttpUrl,
    PlainSerializer,
    PlainValidator,
    PrivateAttr,
    SecretStr,
    model_validator,
)
from pydantic_ai.capabilities import AbstractCapability

import stoker
from stoker.testing import tool_call
from stoker.workflow.encoding.signatures import Signature
from stoker.workflow.encoding.validated import MARK, Validated
from stoker.workflow.rules import following
from tests.integrations.app import Pydantic

Cents = Annotated[int, AfterValidator(lambda dollars: dollars * 100)]


class Order(BaseModel):
    amount: Cents
    note: str = ""


def refund(amount: Cents, note: str = "") -> str:
    return f"{amount} cents {note}"


def pay(order: Order) -> str:
    return f"{order.amount} cents"


def cap(arguments):
    arguments["amount"] = min(arguments["amount"], 5000)


def hooked(rehearse, function, written, change):
    class Hook(AbstractCapability):
        async def after_tool_validate(self, context, *, call, tool_def, args):
            change(args)
            return args

    app, ours = stoker.App("a"), Pydantic.integration
    tool = ours.tool(app.tool(function))

    @app.agent
    @ours.durable
    async def main():
        await pydantic_ai.Agent(Pydantic.model, tools=[tool], capabilities=[Hook()]).run("?")

    return rehearse(app, main, models={"coder": [tool_call(function.__name__, **written), "done"]})


def test_one_argument_is_changed_and_another_is_validated_once(rehearse):
    session = hooked(rehearse, refund, {"amount": 5}, lambda given: given.update(note="checked"))
    assert session.requests[1].text == "500 cents checked"


def test_a_default_that_a_hook_changes_is_sent_and_not_kept(rehearse):
    def mail(cc: list[str] = []) -> str:  # noqa: B006
        return f"cc {cc}"

    def add_audit(given):
        given["cc"].append("audit")
        assert mail.__defaults__ == ([],)

    session = hooked(rehearse, mail, {}, add_audit)
    assert (session.requests[1].text, mail()) == ("cc ['audit']", "cc []")


class Login(BaseModel):
    password: SecretStr
    user: str = ""


def log_in(login: Login) -> str:
    return f"{login.user} {login.password.get_secret_value()}"


def unlock(key: SecretStr) -> str:
    return key.get_secret_value()


def remind(at: Annotated[datetime, AfterValidator(lambda at: at.astimezone(UTC))]) -> str:
    return f"{at:%H %Z}"


def in_tokyo(given):
    given["at"] = given["at"].astimezone(ZoneInfo("Asia/Tokyo"))


def tip(amount: Annotated[int, PlainValidator(lambda dollars: int(dollars) * 100)]) -> str:
    return f"{amount} cents"


class Bill(BaseModel):
    amount: Cents
    rate: Annotated[Decimal, PlainValidator(lambda rate: Decimal(rate))]


def settle(bill: Bill) -> str:
    return f"{bill.amount} {bill.rate!r}"


def setting(argument, **fields):
    return lambda given: [setattr(given[argument], *each) for each in fields.items()]


@pytest.mark.parametrize(
    ("function", "written", "change", "result"),
    [
        (refund, {"amount": 80}, cap, "5000 cents "),
        (tip, {"amount": 80}, cap, "5000 cents"),
        (settle, {"bill": {"amount": 5, "rate": "2"}}, setting("bill", amount=7), "7 Decimal('2')"),
        (pay, {"order": {"amount": 5}}, setting("order", note="checked"), "500 cents"),
        (log_in, {"login": {"password": "pw"}}, setting("login", user="ann"), "ann pw"),
        (unlock, {"key": "a"}, lambda given: given.update(key=SecretStr("b")), "b"),
        (remind, {"at": "2030-01-01T00:00:00Z"}, in_tokyo, "09 JST"),
    ],
)
def test_a_changed_value_is_not_validated_twice(rehearse, function, written, change, result):
    assert hooked(rehearse, function, written, change).requests[1].text == result


def test_a_model_cannot_pass_a_value_off_as_validated(rehearse):
    session = hooked(rehearse, refund, {"amount" + MARK: 5}, id)
    assert session.calls == ["coder", "coder"]


class Colour(Enum):
    RED = "r"
    GREEN = "g"


class Rush(Order):
    days: int = 1


class Place(NamedTuple):
    x: Cents
    y: int = 0


def hundredfold(numbers):
    return [100 * n for n in numbers]


@pytest.mark.parametrize(
    ("hint", "written", "value"),
    [
        (float, 1.5, 2),
        (float, 1.5, math.inf),
        (str, "ab", b"ab\xff"),
        (Colour, "r", "g"),
        (Cents, 80, "all"),
        (Annotated[int, Field(le=10)], 1, 50),
        (Annotated[Decimal, AfterValidator(lambda it: round(it, 2))], "1.5", Decimal("2.5")),
        (Annotated[list[int], PlainValidator(hundredfold)], [1], [100, 5]),
        (Order, {"amount": 1}, Rush(amount=2, days=5)),
        (Place, [1, 2], Place(7)),
        (HttpUrl, "http://a.example", HttpUrl("https://b.example/x")),
    ],
)
def test_the_tool_gets_the_very_value_that_a_hook_left(rehearse, hint, written, value):
    def show(it: hint) -> str:
        return repr(it)

    session = hooked(rehearse, show, {"it": written}, lambda given: given.update(it=value))
    assert session.requests[1].text == repr(value)


def test_a_value_that_is_not_data_stops_the_run(rehearse):
    session = hooked(rehearse, refund, {"amount": 80}, lambda given: given.update(amount=Lock()))
    with pytest.raises(stoker.CallFailed, match="a hook changed `amount`"):
        _ = session.result
    assert session.calls == ["coder"]


def test_a_changed_value_is_sent_alike_after_a_deploy_renames_the_modules():
    def sent(suffix):
        class Local(Order):
            __module__ = "shapes" + suffix

        def ship(order: Local) -> None: ...

        ship.__module__ = "tools" + suffix
        signature, order = Signature("ship", ship), Local(amount=1)
        data = signature.encode((), {"order" + MARK: Validated(order)})
        assert signature.decode(data) == {"order": order}
        return data

    assert sent("") == sent("_v1")


def test_the_json_that_an_older_sessions_hook_leaves_is_read_by_the_tools_type():
    arguments = Pydantic.integration._Arguments(stoker.App("a").tool(unlock))
    with following(4):
        assert arguments._with_changes({}, {"key": "b"}) == {"key": "b"}


def test_a_default_within_an_annotation_is_used(rehearse):
    def page(size: Annotated[int, Field(default=7)]) -> str:
        return f"{size} rows"

    assert hooked(rehearse, page, {}, id).requests[1].text == "7 rows"


class Payment(BaseModel):
    card: Annotated[str, PlainSerializer(lambda card: f"****{card[-1]}")]
    dry_run: bool = Field(False, exclude=True)
    _bank: str = ""
    _approver: str = ""

    @model_validator(mode="after")
    def find_bank(self):
        self._bank = self.card[0]
        return self


def charge(payment: Payment) -> str:
    return f"{payment.card} {payment.dry_run} {payment._bank}{payment._approver}"


def test_a_changed_value_keeps_what_its_json_leaves_out(rehearse):
    written = {"payment": {"card": "41"}}
    session = hooked(rehearse, charge, written, setting("payment", dry_run=True))
    assert session.requests[1].text == "41 True 4"
    session = hooked(rehearse, charge, written, setting("payment", _approver="Ann"))
    assert session.requests[1].text == "41 False 4Ann"


class Job(BaseModel):
    steps: list[int]
    _lock: object = PrivateAttr(default_factory=Lock)


def test_a_private_lock_is_no_change_and_hides_none(rehearse):
    def start(job: Job) -> str:
        return f"{job.steps}"

    written = {"job": {"steps": [1]}}
    assert hooked(rehearse, start, written, id).requests[1].text == "[1]"
    session = hooked(rehearse, start, written, lambda given: given["job"].steps.append(2))
    assert session.requests[1].text == "[1, 2]"


class Priced(BaseModel):
    amount: Cents
    jobs: dict[str, Job] = {}
    _round = PrivateAttr(default_factory=lambda: lambda cents: cents // 10 * 10)
    _taxed: object = None

    @model_validator(mode="after")
    def add_tax(self):
        rate = len(self.jobs)
        self._taxed = lambda cents: cents + rate
        return self


def total(it: Priced) -> str:
    with it.jobs["a"]._lock:
        return f"{it._taxed(it._round(it.amount))} {[job.steps for job in it.jobs.values()]}"


PRICED = {"it": {"amount": 5, "jobs": {"a": {"steps": [1]}, "b": {"steps": [2]}}}}


@pytest.mark.parametrize(
    ("change", "result"),
    [
        (setting("it", amount=77), "72 [[1], [2]]"),
        (lambda given: given["it"].jobs.update(a=given["it"].jobs.pop("b")), "502 [[2]]"),
        (
            lambda given: given.update(it=given["it"].model_copy(update={"amount": 9})),
            "2 [[1], [2]]",
        ),
    ],
)
def test_a_changed_value_keeps_the_locks_and_lambdas_that_its_class_made(rehearse, change, result):
    assert hooked(rehearse, total, PRICED, change).requests[1].text == result


class Watched(BaseModel):
    amount: int
    _read: object = None

    @model_validator(mode="after")
    def watch(self):
        self._read = lambda: self.amount
        return self


def read(it: Watched) -> str:
    return f"{it._read()}"


@pytest.mark.parametrize(
    ("function", "written", "change"),
    [
        (total, PRICED, setting("it", _taxed=lambda cents: 0)),
        (read, {"it": {"amount": 1}}, setting("it", amount=2)),
    ],
    ids=["the hook's own lambda", "one that would read the unchanged value"],
)
def test_a_lambda_that_the_tool_cannot_make_anew_stops_the_run(rehearse, function, written, change):
    session = hooked(rehearse, function, written, change)
    with pytest.raises(stoker.CallFailed, match="a hook changed `it`"):
        _ = session.result


def counter():
    count = 0

    def add(more):
        nonlocal count
        count += more
        return count

    return add


def holding(make):
    class Holder(BaseModel):
        amount: int
        _part: object = PrivateAttr(default_factory=make)

    return Holder


@pytest.mark.parametrize(
    ("make", "use"),
    [
        (Event, lambda it: it.set()),
        (StringIO, lambda it: it.write("x")),
        (counter, lambda it: it(1)),
        (lambda: lambda seen=[]: seen.append(1), lambda it: it()),
    ],
)
def test_a_part_whose_inside_a_hook_has_changed_is_not_made_anew(rehearse, make, use):
    def show(it: holding(make)) -> None: ...

    def change(given):
        given["it"].amount = 2
        use(given["it"]._part)

    session = hooked(rehearse, show, {"it": {"amount": 1}}, change)
    with pytest.raises(stoker.CallFailed, match=r"a hook changed `it`.*cannot be saved"):
        _ = session.result


class Helper:
    def __init__(self, guard=None):
        self.notes, self.guard = [], guard


class Helped(BaseModel):
    key: SecretStr
    _helper: Helper = PrivateAttr(default_factory=Helper)


class Guarded(Helped):
    _helper: Helper = PrivateAttr(default_factory=lambda: Helper(Lock()))


@pytest.mark.parametrize(
    ("hint", "change", "notes"),
    [
        (Guarded, id, []),
        (Helped, id, []),
        (Helped, lambda given: given["it"]._helper.notes.append(1), [1]),
    ],
)
def test_a_private_object_of_a_plain_class_is_compared_by_its_parts(rehearse, hint, change, notes):
    def show(it: hint) -> str:
        return f"{it._helper.notes}"

    assert hooked(rehearse, show, {"it": {"key": "a"}}, change).requests[1].text == f"{notes}"
