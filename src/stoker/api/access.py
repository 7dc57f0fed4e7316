"""Who is calling, and whether a browser was tricked into it."""

import hmac
import re
import time
from functools import lru_cache
from hashlib import sha256
from typing import NamedTuple

from aiohttp import web
from yarl import URL

from stoker.api import grants
from stoker.api.checks import DEFAULT_TENANT, check_name
from stoker.config import is_loopback
from stoker.errors import BadRequest, Forbidden, Unauthorized, Unavailable
from stoker.protocol.requests import CREDENTIAL, Credential
from stoker.settings import Tenants

_BEARER = re.compile(rb"\n(?:authorization: *bearer |x-api-key:) *(\S+)", re.IGNORECASE)


class Caller(NamedTuple):
    tenant: str
    """The tenant that its new sessions belong to, unless an operator names another."""
    operator: bool
    grant: grants.Grant | None = None
    """All that it may do, if it has a user token."""

    def scope(self, named: str | None) -> str | None:
        """The tenant whose sessions a request may see. None is every tenant."""
        if named is None:
            return None if self.operator else self.tenant
        if named != self.tenant and not self.operator:
            raise Forbidden("only an operator's token may name another tenant")
        return check_name("tenant", named)

    def require_operator(self) -> None:
        if not self.operator:
            raise Forbidden("this needs an operator's token")


CALLER = web.RequestKey("caller", Caller)
"""Set on every request that reaches a handler, unless that is open to all."""


@lru_cache(maxsize=64)
def _names_loopback(authority: str) -> bool:
    try:
        return is_loopback(URL.build(scheme="http", authority=authority).host or "")
    except ValueError:
        raise BadRequest("the Host header is malformed") from None


class UnknownToken(Unauthorized):
    """This node's table lacks the token, though the ledger may have it."""


class Access:
    """With no tokens the API is for this machine alone, and whoever reaches it is an operator."""

    def __init__(self, tenants: Tenants) -> None:
        self.has_tokens = tenants.has_tokens
        self._tenants = tenants
        self._by_digest = tenants.by_digest

    def check_origin(self, request: web.Request) -> None:
        """Refuse what a page from elsewhere makes a browser send.

        A browser never adds a bearer token by itself, so this matters only without tokens. A page
        whose own name resolves to this machine has the right origin, but the wrong `Host`.
        """
        if self.has_tokens:
            return
        if not _names_loopback(request.host):
            raise Forbidden(
                "without tokens, the Host header must be localhost or a loopback address"
            )
        own = f"{request.scheme}://{request.host}"
        if request.headers.get("Origin", own) != own:
            raise Forbidden("a page on another origin may not call this cluster")

    def tenant_named_in(self, head: bytes) -> str:
        """Guess an unparsed request's tenant. That only chooses a queue, and allows nothing."""
        found = _BEARER.search(head)
        return self._by_digest.get(sha256(found[1]).hexdigest(), "") if found else ""

    async def identify_anew(self, request: web.Request) -> Caller:
        """Ask the ledger first, since clients take a 401 as final. Raises `Unavailable` too."""
        if self._tenants.catch_up is not None:
            await self._tenants.catch_up()
        return self.identify(request)

    def identify(self, request: web.Request) -> Caller:
        """It also sets this task's `CREDENTIAL`."""
        if not self.has_tokens:
            # A browser sends no Origin with an image or a script from another site.
            if request.headers.get("Sec-Fetch-Site", "none") not in ("none", "same-origin"):
                raise Forbidden("a page on another origin may not call this cluster")
            return Caller(DEFAULT_TENANT, operator=True)
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        # Anthropic's clients send their key in a header of its own.
        if scheme.lower() != "bearer" and not (token := request.headers.get("X-Api-Key", "")):
            raise Unauthorized("this cluster needs a token: send `Authorization: Bearer TOKEN`")
        if token.startswith(grants.PREFIX) and (claims := grants.claims_in(token)):
            return self._identify_user(token.strip(), claims)
        # The look-up's timing tells of the digest only, which is of no help in finding a token.
        digest = sha256(token.strip().encode(errors="replace")).hexdigest()
        if (name := self._by_digest.get(digest)) is None:
            if digest in self._tenants.disabled:
                raise UnknownToken(
                    "the cluster was restored from a backup, so this token is disabled until an "
                    "operator runs `stoker tenant enable`"
                )
            raise UnknownToken("the bearer token is not known to this cluster")
        caller = Caller(name, self._tenants.is_operator(digest))
        CREDENTIAL.set(Credential(digest, name, caller.operator))
        return caller

    def mint(self, grant: grants.Grant) -> grants.UserToken:
        """A user token of the tenant whose own token this task's request has."""
        if (credential := CREDENTIAL.get()) is None:
            raise BadRequest("this cluster has no tokens, so it has no user tokens either")
        if credential.digest != self._digest_of(credential.tenant):
            raise Forbidden("the token that a restore printed cannot mint user tokens")
        claims = grants.Claims(credential.tenant, time.time() + grant.ttl_s, grant)
        token = grants.sign(claims, self._secret(), credential.digest)
        return grants.UserToken(token, claims.expires_at)

    def _identify_user(self, token: str, claims: grants.Claims) -> Caller:
        digest = self._digest_of(claims.tenant)
        signed = grants.sign(claims, self._secret(), digest)
        if not (digest and hmac.compare_digest(signed.encode(), token.encode(errors="replace"))):
            raise UnknownToken("the user token is not valid, or its tenant's token has ended")
        self._tenants.verify(
            credential := Credential(digest, claims.tenant, False, claims.expires_at)
        )
        CREDENTIAL.set(credential)
        return Caller(claims.tenant, False, claims.grant)

    def _digest_of(self, tenant: str) -> str:
        """Empty unless it has a token that is accepted."""
        digest = config.token_sha256 if (config := self._tenants.get(tenant)) else ""
        return digest if self._by_digest.get(digest) == tenant else ""

    def _secret(self) -> bytes:
        if not self._tenants.signing_key:
            raise Unavailable("this node has not read the key of user tokens from the ledger")
        return self._tenants.signing_key


ACCESS = web.AppKey("access", Access)
