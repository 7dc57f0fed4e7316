"""Remembers the chats that a host has read, so that it reads only what each request adds.

A client sends its whole chat with every request. The host hashes the request's list of messages,
and if that begins with messages that it has read, it cuts them out and puts a stub in their place.
The shorter request is then checked and translated like any other, and the remembered messages take
the stub's place in the result. If anything about that is in doubt, the request is read whole.
See journal/gateway-large-requests.md.
"""

import asyncio
import hmac
import re
import secrets
from array import array
from bisect import bisect_left
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import islice
from random import Random

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from stoker.errors import StokerError
from stoker.gateway.bodies import CONTAINERS_MAX, MESSAGES_MAX, ChatRequest
from stoker.gateway.outlines import Cut, Stub
from stoker.limits import DIRECT_REQUEST_BYTES_MAX, MIB
from stoker.protocol.direct import seed_of
from stoker.protocol.transcript import Transcript

BLOCK_BYTES = 32 << 10
"""A chat is found by the digest of its whole blocks, so a shorter one is not remembered."""
KEPT_BYTES_MAX = 256 * MIB
"""For all tenants. Past this, the tenant that has most loses some of its chats."""
IDLE_S = 600.0
_TRIED_MAX = 8
"""Chats that differ only within their last block each cost a hash of that block."""
_NONCE, _TAG_BYTES = bytes(12), 16
_MESSAGE_BYTES, _CHAT_BYTES = 96, 2000
"""What each takes in memory, beside its text."""

Reader = Callable[[bytes, Stub], Awaitable[ChatRequest]]


@dataclass(slots=True, eq=False)
class _Chat:
    """What came of one request's list, without any opening system message that it joined."""

    messages: list[bytes]
    replies: list[int]
    users: list[int]
    """The positions of the assistant's messages, and of the user's."""
    containers: int
    """No fewer than the lists and objects in the client's JSON of it."""
    read_s: float
    first: int
    digests: "array[int]"
    sizes: "array[int]"
    """Those of the request's transcript, in which `messages` began at `first`."""
    size: int = 0
    prefixes: list["_Prefix"] = field(default_factory=list)


@dataclass(slots=True, eq=False)
class _Prefix:
    """The client's JSON of a chat, from its first item to the end of one of its last replies."""

    chat: _Chat
    cut: Cut
    blocks_digest: bytes
    digest: bytes


@dataclass(slots=True, eq=False)
class _TenantChats:
    chats: dict[_Chat, None] = field(default_factory=dict)
    """The oldest first."""
    by_blocks: dict[bytes, dict[_Prefix, None]] = field(default_factory=dict)
    size: int = 0


class _Digests:
    """Of every prefix of a text, for the price of hashing it once.

    Each block is first shortened to its GMAC, which is over ten times quicker than SHA-256, and a
    prefix's digest is the HMAC of those. The nonce may be fixed, since no GMAC is ever shown.
    """

    def __init__(self, text: memoryview, gmac: AESGCM, seeded: hmac.HMAC) -> None:
        self._text = text
        self._tag_of = partial(gmac.encrypt, _NONCE, b"")
        self._seeded = seeded
        starts = range(0, len(text) - BLOCK_BYTES + 1, BLOCK_BYTES)
        self._tags = b"".join([self._tag_of(text[at : at + BLOCK_BYTES]) for at in starts])
        self.blocks = len(starts)

    def of_blocks(self, count: int, rest: bytes = b"") -> bytes:
        (state := self._seeded.copy()).update(self._tags[: _TAG_BYTES * count] + rest)
        return state.digest()

    def of_first(self, size: int) -> bytes:
        blocks = size // BLOCK_BYTES
        return self.of_blocks(blocks, self._tag_of(self._text[blocks * BLOCK_BYTES : size]))


@cache
def _opening_of(list_name: str) -> re.Pattern[bytes]:
    """It may match a field of that name deeper in the request. The stub is then not found."""
    return re.compile(rb'"%b"[ \t\r\n]*+:[ \t\r\n]*+\[[ \t\r\n]*+' % list_name.encode())


class KnownPrefixes:
    """Tenants share nothing here, so the time that a request takes tells nothing of another's."""

    def __init__(self) -> None:
        self._gmac, self._key = AESGCM(secrets.token_bytes(32)), secrets.token_bytes(32)
        self._tenants: dict[str, _TenantChats] = {}
        self._rng = Random()
        self._sweep: asyncio.TimerHandle | None = None
        self.size = 0

    def close(self) -> None:
        if self._sweep:
            self._sweep.cancel()

    async def read(
        self, tenant: str, rules: str, list_name: str, body: bytes, read: Reader
    ) -> tuple[ChatRequest, bool]:
        """Return what `read` would make of the whole body, and whether a prefix of it was known.
        `rules` names all else that decides how the items of the list are read."""
        if len(body) < BLOCK_BYTES or not (opening := _opening_of(list_name).search(body)):
            return await read(body, Stub()), False
        start, seed = opening.end(), f"{tenant}\0{rules}\0".encode()
        digests = _Digests(
            memoryview(body)[start:], self._gmac, hmac.new(self._key, seed, "sha256")
        )
        if known := self._longest(tenant, digests):
            stub = Stub(list_name, start, secrets.token_hex(16))
            json = stub.json(known.cut)
            with suppress(StokerError):  # The whole request's error names the right message.
                request = await read(body[:start] + json + body[start + known.cut.size :], stub)
                if _fill_in(request, known, len(json)):
                    self._forget(tenant, known.chat)
                    self._remember(tenant, request, digests, known)
                    return request, True
        request = await read(body, Stub(list_name, start))
        self._remember(tenant, request, digests)
        return request, False

    def _longest(self, tenant: str, digests: _Digests) -> _Prefix | None:
        if (own := self._tenants.get(tenant)) is None:
            return None
        counts = range(digests.blocks, 0, -1)
        found = (own.by_blocks.get(digests.of_blocks(count), {}) for count in counts)
        newest_first = (prefix for prefixes in found for prefix in reversed(prefixes))
        tried = islice(newest_first, _TRIED_MAX)
        return next((it for it in tried if digests.of_first(it.cut.size) == it.digest), None)

    def _remember(
        self, tenant: str, request: ChatRequest, digests: _Digests, known: _Prefix | None = None
    ) -> None:
        outline, request.outline = request.outline, None
        if not (outline and (cuts := [it for it in outline.cuts if it.size >= BLOCK_BYTES])):
            return
        first, now = outline.opening, asyncio.get_running_loop().time()
        transcript = request.transcript = Transcript(seed=seed_of(tenant))
        if known and known.chat.first == first:
            transcript.extend(request.messages[:first])
            same = request.messages[first : first + known.cut.count]
            transcript.extend_known(same, known.chat.digests, known.chat.sizes)
        transcript.extend(request.messages[len(transcript) :])
        chat = _Chat(
            request.messages[first : first + cuts[-1].count],
            _moved(request.replies, -first),
            _moved(outline.users, -first),
            outline.containers,
            now,
            first,
            transcript.digests[:],
            transcript.sizes[:],
        )
        own = self._tenants.setdefault(tenant, _TenantChats())
        for cut in cuts:
            blocks_digest = digests.of_blocks(cut.size // BLOCK_BYTES)
            chat.prefixes.append(
                it := _Prefix(chat, cut, blocks_digest, digests.of_first(cut.size))
            )
            own.by_blocks.setdefault(blocks_digest, {})[it] = None
        texts = sum(map(len, chat.messages)) + sum(
            len(it.opening) + len(it.settings) for it in cuts
        )
        chat.size = _CHAT_BYTES + _MESSAGE_BYTES * len(request.messages) + texts
        own.chats[chat] = None
        own.size += chat.size
        self.size += chat.size
        while self.size > KEPT_BYTES_MAX:
            # Clients take turns, so the oldest chat is often the next. Evicting that would leave
            # no hit at all once there were a few too many.
            name = max(self._tenants, key=lambda name: self._tenants[name].size)
            self._forget(name, self._rng.choice([*self._tenants[name].chats]))
        self._sweep_later()

    def _sweep_later(self) -> None:
        if self._tenants and not self._sweep:
            self._sweep = asyncio.get_running_loop().call_later(IDLE_S / 10, self._forget_idle)

    def _forget_idle(self) -> None:
        too_old_s = asyncio.get_running_loop().time() - IDLE_S
        for name, own in list(self._tenants.items()):
            for chat in [each for each in own.chats if each.read_s < too_old_s]:
                self._forget(name, chat)
        self._sweep = None
        self._sweep_later()

    def _forget(self, tenant: str, chat: _Chat) -> None:
        if (own := self._tenants.get(tenant)) is None or chat not in own.chats:
            return
        del own.chats[chat]
        own.size -= chat.size
        self.size -= chat.size
        while chat.prefixes:  # This also ends their cycle with the chat.
            prefix = chat.prefixes.pop()
            del (alike := own.by_blocks[prefix.blocks_digest])[prefix]
            if not alike:
                del own.by_blocks[prefix.blocks_digest]
        if not own.chats:
            del self._tenants[tenant]


def _moved(positions: list[int], by: int) -> list[int]:
    return [at + by for at in positions] if by else positions


def _fill_in(request: ChatRequest, known: _Prefix, stub_bytes: int) -> bool:
    """Put the known messages in the stub's place. False: the request must be read whole."""
    if not ((outline := request.outline) and outline.stub_end):
        return False
    chat, count, first, end = known.chat, known.cut.count, outline.opening, outline.stub_end
    moved = first + count - end

    def positions(before: list[int], after: list[int]) -> list[int]:
        before, after = before[: bisect_left(before, count)], after[bisect_left(after, end) :]
        return _moved(before, first) + _moved(after, moved)

    request.messages[first:end] = chat.messages[:count]
    request.replies = positions(chat.replies, request.replies)
    outline.users = positions(chat.users, outline.users)
    request.turn_from = outline.users[-1] if outline.users else 0
    outline.containers += chat.containers
    for cut in outline.cuts:
        cut.size += known.cut.size - stub_bytes
        cut.count += moved
    return (
        len(request.messages) <= MESSAGES_MAX
        and outline.containers <= CONTAINERS_MAX
        and request.size <= DIRECT_REQUEST_BYTES_MAX
    )
