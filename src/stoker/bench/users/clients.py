"""The clients through which users reach the hosts, and the tenants' tokens."""

import hashlib
import hmac
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from random import SystemRandom
from ssl import SSLContext

from stoker.bench.kit import tenant_name
from stoker.bench.planning.scenario import Scenario
from stoker.client import AsyncClient
from stoker.config import ClusterConfig, TenantConfig


def tenant_token(operator_token: str, tenant: str) -> str:
    """Derived, so that no load generator has to be sent thousands."""
    return "stk_" + hmac.digest(operator_token.encode(), tenant.encode(), "sha256").hex()


def add_tenants(config: ClusterConfig, operator_token: str, scenario: Scenario) -> None:
    for name in map(tenant_name, range(scenario.load.tenants + len(scenario.kinds))):
        token = tenant_token(operator_token, name)
        config.tenants[name] = TenantConfig(token_sha256=hashlib.sha256(token.encode()).hexdigest())


class Clients:
    """`shared` acts for every tenant, at all hosts. Any other client lives only while it is used,
    as a page in a browser does. With no `urls`, as in a simulation, there are no others."""

    def __init__(
        self,
        shared: AsyncClient,
        urls: Sequence[str] = (),
        token: str | None = None,
        ssl: SSLContext | None = None,
        tenants_have_tokens: bool = False,
        hosts_fail: bool = False,
    ) -> None:
        self.shared = shared
        self.urls = tuple(urls)
        self._token = token
        self._ssl = ssl
        self._tenants_have_tokens = tenants_have_tokens
        self._hosts_fail = hosts_fail
        self._open: dict[object, AsyncClient] = {}
        self._users: Counter[object] = Counter()

    def token_of(self, tenant: str) -> str | None:
        if self._token and self._tenants_have_tokens:
            return tenant_token(self._token, tenant)
        return self._token

    @asynccontextmanager
    async def of(self, tenant: str, at_one_host: bool = False) -> AsyncIterator[AsyncClient]:
        """One host is drawn at random, as by a load balancer. Where hosts fail, a client of its own
        draws it, and can resume at another as a browser does."""
        if not (self.urls and (at_one_host or self._tenants_have_tokens)):
            yield self.shared
            return
        token = self.token_of(tenant)
        urls, owner = self.urls, None
        if at_one_host and self._hosts_fail:
            owner = object()
        elif at_one_host:
            urls = (SystemRandom().choice(urls),)
        if (key := (token, urls, owner)) not in self._open:
            self._open[key] = AsyncClient(urls, token=token, timeout_s=None, ssl=self._ssl)
        self._users[key] += 1
        try:
            yield self._open[key]
        finally:
            self._users[key] -= 1
            if not self._users[key]:
                del self._users[key]
                await self._open.pop(key).close()
