"""Which server had each chat of the gateway's clients last. Every host keeps a copy.

A request goes on with the chat whose last request it begins with. Failing that, it goes on with the
chat that its ids name, whose history it has rewritten. Nothing here can change an answer: a
controller checks the digest of whatever a host leaves out.
"""

from collections import defaultdict
from itertools import islice

from xxhash import xxh3_64_intdigest

from stoker.protocol.direct import DirectCall, Home, Homed
from stoker.protocol.transcript import Transcript

HOMES_MAX = 400_000
"""Each takes about 200 bytes. Past this, the tenant that has most loses its oldest."""
EVICTED_AT_ONCE = 2000
REPLIES_SEARCHED = 8
"""A chat is still found if its last few requests went unheard of."""
MESSAGES_SEARCHED = 32
"""It is also found by its last request if that is so few messages shorter, with no reply after."""

_ADMITTED = Home(0, "", 0.0)


class Keys:
    """The names under which one request's chat and session may be known."""

    __slots__ = ("_digests", "_pool", "named", "session", "whole")

    def __init__(self, call: DirectCall, transcript: Transcript) -> None:
        self._digests, self._pool = transcript.digests, xxh3_64_intdigest(call.pool.encode())
        self.whole = self.of_first(len(transcript))
        self.session = _digest(call.session, 0) if call.session else 0
        if call.agent:
            self.named = _digest(call.agent, self.session ^ self._pool)
        else:  # One id may stand for many chats, which open differently.
            opening = self.of_first(call.replies[0]) if call.replies else self.whole
            self.named = self.session and self.session ^ opening

    def of_first(self, count: int) -> int:
        return self._digests[count] ^ self._pool


def _digest(id: str, seed: int) -> int:
    return xxh3_64_intdigest(id.encode(errors="surrogateescape"), seed)


class Homes:
    def __init__(self) -> None:
        self._tenants = defaultdict[str, dict[int, Home]](dict)
        self._news = defaultdict[str, dict[int, Home | None]](dict)
        self._count = 0

    def claim(self, call: DirectCall, keys: Keys) -> tuple[Home | None, int]:
        """The chat's home, and how many of the messages are there. Until `settle`, any other
        request that would go on with it is a chat of its own."""
        homes = self._tenants[call.tenant]
        latest = range(len(call.messages), 0, -1)[:MESSAGES_SEARCHED]
        for count in (*latest, *call.replies[: -REPLIES_SEARCHED - 1 : -1]):
            if home := homes.get(key := keys.of_first(count)):
                self._change(call.tenant, key, None)
                break
        else:
            home, count = homes.get(keys.named), 0
        if home and homes.get(keys.named) == home:
            self._change(call.tenant, keys.named, None)
        return home, count

    def settle(self, tenant: str, keys: Keys, home: Home) -> None:
        self._change(tenant, keys.whole, home)
        if keys.named:
            self._change(tenant, keys.named, home)

    def is_admitted(self, tenant: str, keys: Keys) -> bool:
        return keys.session in self._tenants[tenant]

    def admit(self, tenant: str, keys: Keys) -> None:
        if keys.session:
            self._change(tenant, keys.session, _ADMITTED)

    def take_news(self) -> Homed | None:
        news, self._news = self._news, defaultdict(dict)
        return Homed(news) if news else None

    def hear(self, news: Homed) -> None:
        for tenant, changes in news.changes.items():
            for key, home in changes.items():
                self._set(tenant, key, home)

    def _change(self, tenant: str, key: int, home: Home | None) -> None:
        self._news[tenant][key] = home
        self._set(tenant, key, home)

    def _set(self, tenant: str, key: int, home: Home | None) -> None:
        homes = self._tenants[tenant]
        self._count -= homes.pop(key, None) is not None
        if home is not None:
            homes[key] = home
            self._count += 1
            if self._count > HOMES_MAX:
                largest = max(self._tenants.values(), key=len)
                for oldest in list(islice(largest, EVICTED_AT_ONCE)):
                    del largest[oldest]
                    self._count -= 1
