"""The query strings that the routes take."""

from datetime import date
from typing import Annotated, TypeVar

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from stoker.api.checks import NAME_PATTERN, PAGE_SESSIONS_MAX, WAIT_MAX_S
from stoker.errors import BadRequest
from stoker.protocol.requests import Order, State


def _whole(pattern: str) -> str:
    """Anchor a pattern at both ends. In Python, `$` alone also matches before a last newline."""
    return rf"^({pattern})(?!\n)$"


Cursor = Annotated[int, Meta(ge=0, le=2**53, description="The last `seq` already seen.")]
Tenant = Annotated[
    str, Meta(description="For operators: act as this tenant.", pattern=_whole(NAME_PATTERN))
]
Generation = Annotated[
    str,
    Meta(description="Find no other session that has this id.", pattern=_whole("[0-9a-f]{10,26}|")),
]
TextCursor = Annotated[
    str,
    Meta(
        description="The live text already seen: what follows the third `@` of the last `id`.",
        pattern=_whole(
            "[0-9a-f]{1,20}-[0-9a-f]{1,16}"
            "(,([0-9]{1,12}[.])+[0-9]{1,12}:[0-9]{1,15}:[0-9a-f]{1,8})*|"
        ),
    ),
]
Wait = Annotated[float, Meta(ge=0, le=WAIT_MAX_S, description="How long to wait for news.")]


class Query(Struct, forbid_unknown_fields=True, gc=False):
    pass


class Scoped(Query):
    tenant: Tenant | None = None


class OfSession(Scoped):
    generation: Generation = ""


class OfGeneration(Scoped):
    opening: Annotated[bool, Meta(description="If there is no session, make one for it.")] = False
    waking: Annotated[bool, Meta(description="A message follows, so begin to wake it.")] = False


class Writing(OfSession):
    stream: Annotated[bool, Meta(description="Have this turn's model calls send tokens.")] = False
    notes: Annotated[bool, Meta(description="A host that cannot read notes must refuse.")] = False


class Answering(Writing, kw_only=True):
    at: Annotated[float, Meta(description="The `at` of the question's event.")]


class Resuming(OfSession):
    abandon_turn: Annotated[bool, Meta(description="Begin again from the last restart.")] = False


class Describing(OfSession):
    wait_s: Wait = 0.0


class Polling(OfSession):
    after: Cursor = 0
    wait_s: Wait = 0.0


class Paging(OfSession):
    after: Cursor = 0


class OfTurn(OfSession):
    turn: Annotated[int, Meta(ge=0, le=2**53, description="From 1. 0 is the latest.")] = 0


class Dropping(OfSession, kw_only=True):
    through: Cursor


class Following(OfSession):
    after: Cursor = 0
    tokens: Annotated[bool, Meta(description="Also send live text.")] = False
    tokens_after: TextCursor = ""
    agents: Annotated[
        str,
        Meta(description="Only the text of these agents' paths or labels, with commas between."),
    ] = ""


class ListQuery(Scoped):
    state: State | None = None
    order: Order = "id"
    after: Annotated[str, Meta(description="The last id of the page before.")] = ""
    limit: Annotated[int, Meta(ge=1, le=PAGE_SESSIONS_MAX)] = 100
    group: Annotated[str, Meta(pattern=_whole(f"{NAME_PATTERN}|"))] = ""
    labels: Annotated[str, Meta(description="A JSON object of labels that each must have.")] = "{}"
    after_updated_at: Annotated[
        float, Meta(ge=0, le=2**53, description="With order `updated`: that of `after`.")
    ] = 0.0


class OfUsage(Scoped):
    since: Annotated[date, Meta(description="In UTC. By default, the 1st of the month.")] | None = (
        None
    )
    until: Annotated[date, Meta(description="The last day. By default, today.")] | None = None
    by_day: bool = False


def read_time(text: str) -> float:
    """Read the `at` of a cursor's event. It is 0 if none was given."""
    try:
        return float(text or 0)
    except ValueError:
        raise BadRequest(f"{text[:40]!r} is not the `at` of an event") from None


Q = TypeVar("Q", bound=Query)


def read_query(request: web.Request, kind: type[Q], **overrides: str) -> Q:
    query = request.query
    if len(given := dict(query)) < len(query):
        repeated = next(name for name in given if len(query.getall(name)) > 1)
        raise BadRequest(f"the query has {repeated[:40]!r} more than once")
    try:
        return msgspec.convert(given | overrides, kind, strict=False)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise BadRequest(f"the query does not fit: {str(error)[:200]}") from None
