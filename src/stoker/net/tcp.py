"""The real network: one multiplexed TCP connection for each pair of nodes.

Both ends of a connection write at least every `PING_S`. When it falls silent, new connections
are dialled beside it until one answers, because TCP's own retries back off for as long as the
cut has lasted. The silent one is kept meanwhile: its peer may only be busy.
"""

import asyncio
import contextlib
import logging
import random
import socket
import ssl
import time
from collections import Counter

from stoker.config import TlsConfig, split_address
from stoker.errors import ConfigError
from stoker.limits import FRAME_BYTES_MAX
from stoker.net.bulk import BETWEEN_NODES
from stoker.net.frames import PING, Outbox, encode
from stoker.net.interface import Receiver
from stoker.net.link import GREETING_S, Link
from stoker.net.route import Dialer
from stoker.net.tls import node_context, server_context
from stoker.protocol.messages import Message

OUTBOX_BYTES_MAX = 2 * FRAME_BYTES_MAX
"""The limit for each peer. A message that would pass it is dropped, unless it is tiny."""
TINY_BYTES, TINY_RESERVE_BYTES = 16_384, 4_194_304
"""Heartbeats still fit in an outbox that large messages have filled."""
UNSENT_S = 1.0
"""Messages wait this long for a connection, then are dropped."""
TICK_S = 0.1
"""Every node ticks at the multiples of this on the wall clock. A message that `is_routine` leaves
then, unless other traffic takes it along sooner. Such messages grow with the square of the fleet,
and each would otherwise cost a write and a wake-up. See journal/short-path-of-text.md."""
_EARLY_S = 0.002
"""A timer may ring this early, and must not then be set for the same tick."""
PING_S = 0.3
STALE_S = 0.8
BACKOFF_MIN_S, BACKOFF_MAX_S = 0.02, 0.4
SPARE_S = 3.0
"""A connection that has been replaced is closed after this much silence."""
FORGET_S = 30.0
"""A peer that is neither heard nor written to is forgotten."""
UNUSED_S = FORGET_S + 5
"""A connection to another cell is closed after this long with no message, or they would pile up."""
WRITES_PER_TURN = 8
WINDOW_FRAMES = 8
"""The most frames of large messages on their way to a peer. Small ones wait behind no more."""
LARGE_SHARE = 0.25
"""The share of a node's time for taking in large messages, which fill fresh memory slowly."""
REST_MAX_S = 0.1
"""So that a pause of the process is not taken for work."""
WARN_EVERY_S = 10.0
FOREIGN_TOPIC = "foreign node"

log = logging.getLogger(__name__)


class _Peer:
    def __init__(self, address: str, now: float) -> None:
        self.address = address
        self.route = Dialer(address)
        self.outbox = Outbox(WINDOW_FRAMES)
        self.links: list[Link] = []
        self.link: Link | None = None
        self.dialler: asyncio.Task[None] | None = None
        self.wanted_at = self.waiting_since = now

    def choose_link(self, now: float) -> None:
        """Both ends rank alike and stop writing on the rest, so they settle on one."""
        fresh = [link for link in self.links if now - link.heard_at < STALE_S]
        if fresh:
            best: Link | None = max(fresh, key=lambda link: link.rank)
        else:
            best = max(self.links, key=lambda link: link.heard_at, default=None)
        if best is not self.link:
            self.link, self.waiting_since = best, now
            self.outbox.rewind()

    def needs_link(self, now: float) -> bool:
        silent = self.link is None or now - self.link.heard_at >= STALE_S
        return silent and now - self.wanted_at < FORGET_S


class TcpEndpoint:
    """Messages to one peer keep their order, except that smaller ones overtake very large ones."""

    def __init__(
        self, address: str, tls: TlsConfig | None = None, cluster: str = "", cell: int = 0
    ) -> None:
        """It exchanges messages only with endpoints of the same `cluster`."""
        self.address = address
        self.cluster = f"{cluster}/{cell}" if cell else cluster
        self.warnings: dict[str, str] = {}
        self._foreign_expiry: asyncio.TimerHandle | None = None
        self.counters: Counter[str] = Counter()
        self._server_tls = server_context(tls) if tls else None
        self._client_tls = node_context(tls) if tls else None
        self._receiver: Receiver | None = None
        self._server: asyncio.Server | None = None
        self._peers: dict[str, _Peer] = {}
        self._dirty: dict[str, _Peer] = {}
        self._ticker: asyncio.TimerHandle | None = None
        self._warned_at: dict[str, float] = {}
        self._rested_at = 0.0
        self._closed = self._given_up = False

    async def listen(self, receiver: Receiver) -> None:
        self._receiver = receiver
        host, port = split_address(self.address)
        try:
            self._server = await asyncio.get_running_loop().create_server(
                lambda: Link(self),
                host,
                port,
                backlog=1024,
                ssl=self._server_tls,
                ssl_handshake_timeout=GREETING_S if self._server_tls else None,
            )
        except OSError as error:
            raise ConfigError(f"cannot listen on {self.address}: {error.strerror}") from None

    def send(self, address: str, message: Message) -> None:
        peer = self._dirty.get(address)
        if peer is None:
            if self._closed:
                return
            if address == self.address:
                asyncio.get_running_loop().call_soon(self.deliver, address, [message])
                return
            peer = self._peer(address)
            if not (peer.link and getattr(message, "is_routine", False)):
                self._flush_soon(peer)
        encoded = encode(message, BETWEEN_NODES)
        size = len(encoded)
        if size > FRAME_BYTES_MAX:
            self._warn("net_oversized", f"a message of {size} bytes passes {FRAME_BYTES_MAX}")
        elif peer.outbox.size + size > OUTBOX_BYTES_MAX + TINY_RESERVE_BYTES * (size < TINY_BYTES):
            self._warn("net_overflows", f"{address} is not reading: messages to it are dropped")
        else:
            peer.outbox.add(encoded)

    def in_transit(self) -> list[tuple[str, Message]]:
        return [(to, each) for to, peer in self._peers.items() for each in peer.outbox.in_transit()]

    def refused(self, address: str) -> bool:
        peer = self._peers.get(address)
        return peer is not None and not peer.links and peer.route.refused

    async def reaches(self, address: str) -> bool:
        """Whether a node of this cluster answers there now."""
        peer = self._peer(address)
        with contextlib.suppress(OSError):
            await self._connect(peer)
        return bool(peer.links)

    def give_up_address(self, receiver: Receiver) -> None:
        """Let another process listen. `receiver` gets what still comes on the connections, which
        fall silent, so that their peers soon prefer the other process's. Nothing is lost."""
        self._receiver, self._given_up = receiver, True
        if self._server:
            self._server.close()
        if self._ticker:
            self._ticker.cancel()
        for peer in self._peers.values():
            if peer.dialler:
                peer.dialler.cancel()

    async def close(self) -> None:
        self._flush_all()
        self._closed, self._receiver = True, None
        for timer in (self._ticker, self._foreign_expiry):
            if timer:
                timer.cancel()
        if self._server:
            self._server.close()
        peers, self._peers = list(self._peers.values()), {}
        diallers = [peer.dialler for peer in peers if peer.dialler]
        for dialler in diallers:
            dialler.cancel()
        for peer in peers:
            peer.route.close()
            for link in peer.links:
                link.transport.abort()
        await asyncio.gather(asyncio.sleep(0), *diallers, return_exceptions=True)

    def deliver(self, sender: str, messages: list[Message]) -> None:
        receiver = self._receiver
        if receiver is None:
            return
        for message in messages:
            try:
                receiver(sender, message)
            except Exception as error:
                # The connection is not at fault. The process decides what a bug costs it.
                context = {"message": f"handling {type(message).__name__}", "exception": error}
                asyncio.get_running_loop().call_exception_handler(context)

    def link_ready(self, link: Link) -> None:
        if self._closed:
            link.transport.abort()
            return
        self.counters["net_connections"] += 1
        peer = self._peer(link.peer)
        peer.links.append(link)
        peer.route.refused = False  # The peer may have dialled.
        peer.choose_link(link.heard_at)
        self.link_writable(link)

    def link_writable(self, link: Link) -> None:
        if (peer := self._peers.get(link.peer)) and peer.outbox.size:
            self._flush_soon(peer)

    def link_acknowledged(self, link: Link, frames: int) -> None:
        if (peer := self._peers.get(link.peer)) and link is peer.link:
            peer.outbox.acknowledge(frames)
            self.link_writable(link)

    def rest_after(self, took_s: float) -> float:
        """How long to hold back the `ACK` of frames that took this long. All senders share it."""
        now = asyncio.get_running_loop().time()
        rest_s = min(max(self._rested_at - now, 0.0) + took_s / LARGE_SHARE, REST_MAX_S)
        self._rested_at = now + rest_s
        return rest_s

    def link_closed(self, link: Link) -> None:
        if (peer := self._peers.get(link.peer)) and link in peer.links:
            peer.links.remove(link)
            peer.choose_link(now := asyncio.get_running_loop().time())
            self.link_writable(link)
            if link.same_cell and peer.needs_link(now):  # A refusal will show that it has ended.
                self._dial_soon(peer)

    def link_refused(self, link: Link, reason: str) -> None:
        source = link.transport.get_extra_info("peername")
        self._warn("net_bad_frames", f"closed the connection with {source}: it sent {reason}")

    def link_foreign(self, address: str) -> None:
        text = self.warnings[FOREIGN_TOPIC] = (
            f"The node at {address} belongs to another cluster, so the node at {self.address} "
            "refused it. One cluster is using an address that the other has, or had."
        )
        self._warn("net_foreign_nodes", text)
        if self._foreign_expiry:
            self._foreign_expiry.cancel()
        loop = asyncio.get_running_loop()
        self._foreign_expiry = loop.call_later(FORGET_S, self.warnings.pop, FOREIGN_TOPIC)

    def _peer(self, address: str) -> _Peer:
        peer = self._peers.get(address)
        if peer is None:
            loop = asyncio.get_running_loop()
            peer = self._peers[address] = _Peer(address, loop.time())
            if self._ticker is None and not self._given_up:
                self._ticker = loop.call_later(TICK_S, self._tick, loop.time())
        return peer

    def _flush_soon(self, peer: _Peer) -> None:
        if not self._dirty:
            asyncio.get_running_loop().call_soon(self.flush)
        self._dirty[peer.address] = peer

    def _flush_all(self) -> None:
        self._dirty |= {to: it for to, it in self._peers.items() if it.link and it.outbox.size}
        self.flush()

    def flush(self) -> None:
        dirty, self._dirty = self._dirty, {}
        if self._closed:
            return
        now = asyncio.get_running_loop().time()
        for peer in dirty.values():
            peer.wanted_at = now
            link, outbox = peer.link, peer.outbox
            if link is None:
                self._dial_soon(peer)
                continue
            for _ in range(WRITES_PER_TURN):
                if link.full or not outbox.size or not (data := outbox.take()):
                    break
                link.write(*data)
            else:
                self._flush_soon(peer)

    def _tick(self, last_at: float) -> None:
        loop = asyncio.get_running_loop()
        now = loop.time()
        self._ticker = loop.call_later(
            (-time.time() - _EARLY_S) % TICK_S + _EARLY_S, self._tick, now
        )
        # After a stall of this process, silence only means that the sockets are still unread.
        stalled = now - last_at > PING_S + TICK_S
        self._flush_all()
        for peer in list(self._peers.values()):
            if not stalled:
                self._tend(peer, now)
            if peer.link and not peer.link.full and now - peer.link.wrote_at >= PING_S:
                peer.link.write(PING)

    def _tend(self, peer: _Peer, now: float) -> None:
        if len(peer.links) > 1:
            peer.choose_link(now)
            self.link_writable(peer.links[0])
        for link in peer.links:
            unused = not link.same_cell and now - peer.wanted_at > UNUSED_S and not peer.outbox.size
            if unused or now - link.heard_at > (FORGET_S if link is peer.link else SPARE_S):
                link.transport.abort()
        if peer.link is None:
            if not peer.outbox.size:
                peer.waiting_since = now
            elif now - peer.waiting_since > UNSENT_S:
                peer.outbox = Outbox(WINDOW_FRAMES)
                self.counters["net_undelivered"] += 1
        if peer.needs_link(now):
            self._dial_soon(peer)
        elif not peer.links and peer.dialler is None:
            self._peers.pop(peer.address).route.close()

    def _dial_soon(self, peer: _Peer) -> None:
        if peer.dialler is None and not self._given_up:
            peer.dialler = asyncio.create_task(self._dial(peer))

    async def _dial(self, peer: _Peer) -> None:
        loop = asyncio.get_running_loop()
        backoff_s = BACKOFF_MIN_S
        try:
            while peer.needs_link(began_at := loop.time()):
                try:
                    await self._connect(peer)
                except (ssl.SSLError, socket.gaierror) as error:
                    self._warn("net_dials_refused", f"cannot connect to {peer.address}: {error}")
                except OSError:
                    self.counters["net_dials_failed"] += 1
                await asyncio.sleep(began_at + backoff_s * random.uniform(0.7, 1) - loop.time())
                backoff_s = min(2 * backoff_s, BACKOFF_MAX_S)
        finally:
            peer.dialler = None

    async def _connect(self, peer: _Peer) -> None:
        link = Link(self, peer.address, random.getrandbits(64))
        await asyncio.get_running_loop().create_connection(
            lambda: link,
            sock=await peer.route.open(),
            ssl=self._client_tls,
            server_hostname=split_address(peer.address)[0] if self._client_tls else None,
            ssl_handshake_timeout=GREETING_S if self._client_tls else None,
        )
        await link.settled.wait()

    def _warn(self, counter: str, text: str) -> None:
        self.counters[counter] += 1
        now = asyncio.get_running_loop().time()
        if now - self._warned_at.get(counter, now - WARN_EVERY_S) >= WARN_EVERY_S:
            self._warned_at[counter] = now
            log.warning("%s", text)
