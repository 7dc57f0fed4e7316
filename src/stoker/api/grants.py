"""User tokens, which a tenant mints for one session or group, and hands to a browser.

Such a token holds what it allows, and nothing is stored. It is signed with the cluster's secret and
the digest of the tenant's token, so it ends when that does. See journal/user-tokens.md.
"""

import hmac
from base64 import urlsafe_b64decode, urlsafe_b64encode
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from stoker.api.checks import check_name, check_session_id
from stoker.errors import BadRequest, Forbidden
from stoker.limits import MIB
from stoker.protocol.sharding import group_of

PREFIX = "stu_"
TTL_MAX_S = 86_400
BODY_BYTES_MAX = MIB
"""Of a user's opening or message."""

_ONE = "/v1/sessions/{id}"
_ROUTES = frozenset({
    "GET /v1/sessions", f"PUT {_ONE}", f"GET {_ONE}", f"GET {_ONE}/generation",
    f"GET {_ONE}/events", f"GET {_ONE}/stream", f"GET {_ONE}/messages",
    f"PUT {_ONE}/messages/{{message_id}}", f"GET {_ONE}/questions", f"PUT {_ONE}/answers/{{seq}}",
    f"POST {_ONE}/cancel", f"POST {_ONE}/close",
})  # fmt: skip
"""Any other route is refused, so a new one is closed to users until it is added here."""

_Names = Annotated[tuple[str, ...], Meta(max_length=16)]


class Grant(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What a user token allows, for `ttl_s`: the use of one `session`, or of those of one `group`.
    It opens only `agents`, and only while the group has under `sessions_max`. Its values may name
    the files of its own sessions, and of the sessions in `templates`."""

    group: str = ""
    session: str = ""
    agents: _Names = ()
    sessions_max: Annotated[int, Meta(ge=1, le=100_000)] = 100
    templates: _Names = ()
    ttl_s: Annotated[float, Meta(gt=0, le=TTL_MAX_S)] = 900.0

    def check(self) -> None:
        if bool(self.group) == bool(self.session):
            raise BadRequest("a user token is for either a `group` or a `session`")
        if self.group:
            check_name("group", self.group)
        for id in filter(None, (self.session, *self.templates)):
            check_session_id(id)

    def covers(self, id: str) -> bool:
        return group_of(id) == self.group if self.group else id == self.session

    def admit(self, route: str, id: str | None, group: str | None) -> None:
        """`id` is the session that the path names. A route with none is the listing of `group`."""
        if route not in _ROUTES:
            raise Forbidden("a user token does not allow this request")
        if id is None and not (self.group and group == self.group):
            raise Forbidden("a user token lists only its own group, which `group` must name")
        if id is not None and not self.covers(id):
            raise Forbidden("this user token is not for that session")

    def admit_agent(self, agent: str) -> None:
        if agent not in self.agents:
            raise Forbidden(f"this user token may not open the agent {agent[:80]!r}")

    def admit_files_of(self, sessions: list[str]) -> None:
        for id in sessions:
            if not (self.covers(id) or id in self.templates):
                raise Forbidden(f"this user token may not name the files of session {id[:80]!r}")


class UserToken(Struct):
    """`expires_at` is in Unix time."""

    token: str
    expires_at: float


class Claims(Struct, frozen=True, array_like=True):
    tenant: str
    expires_at: float
    grant: Grant


def sign(claims: Claims, secret: bytes, digest: str) -> str:
    """`digest` is that of the tenant's token."""
    said = urlsafe_b64encode(msgspec.msgpack.encode(claims)).rstrip(b"=")
    mac = hmac.digest(secret, b"user token %b %b" % (digest.encode(), said), "sha256")
    return f"{PREFIX}{said.decode()}.{urlsafe_b64encode(mac).rstrip(b'=').decode()}"


def claims_in(token: str) -> Claims | None:
    """What it says of itself. That is true only if signing it again gives the same token."""
    try:
        said = urlsafe_b64decode(token.removeprefix(PREFIX).partition(".")[0] + "==")
        return msgspec.msgpack.decode(said, type=Claims)
    except (ValueError, msgspec.DecodeError, RecursionError):
        return None


def sessions_named_in(json: bytes) -> list[str]:
    """By every object that an agent could take for a `Checkpoint` or a `File`."""
    found: list[str] = []
    unseen: list[Any] = [msgspec.json.decode(json)]
    while unseen:
        if type(value := unseen.pop()) is list:
            unseen += value
        elif type(value) is dict:
            unseen += value.values()
            if "name" in value and "session" in value:
                found.append(str(value["session"]))
    return found
