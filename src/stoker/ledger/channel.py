"""Unary gRPC calls to one etcd member."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import cached_property, partial
from typing import TypeVar, cast
from urllib.parse import unquote

from google.protobuf.message import Message

from stoker.config import TlsConfig, split_address
from stoker.ledger.checksums import Damaged, decode, unseal
from stoker.ledger.history import Read
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.tls import member_context
from stoker.ledger.vetting import IDENTITY_KEY, MemberVerifier
from stoker.ledger.wire import etcd_pb2 as pb
from stoker.ledger.wire.http2 import ConnectionBroken, Http2, Http2Response, encode_headers
from stoker.net.names import HostName

R = TypeVar("R", bound=Message)
T = TypeVar("T")

ABSENT_KEY = b"ledger/absent"
_PREFIX_BYTES = 5
"""Before each message: whether it is compressed, and its length."""
_LAST_LOOK_S = 0.005
_SILENCE_S = 2.0
"""After a partition, a silent connection would sit in TCP's backoff. A new one does not."""
_PING_DELAY_S = 0.5
"""To size its window, etcd pings at every request unless a ping is out already. Answering at once
would wake both sides twice as often."""


class EtcdError(LedgerUnavailable):
    """A member refused a call, or did not answer it."""

    def __init__(self, address: str, cause: str, timed_out: bool = False) -> None:
        super().__init__(f"the ledger member at {address} failed: {cause}")
        self.timed_out = timed_out
        self.full = "database space exceeded" in cause
        self.compacted = "revision has been compacted" in cause


class _GrpcConnection(asyncio.Protocol):
    def __init__(self) -> None:
        self.open = True
        self.vetted = False
        self._http = Http2()
        self._waiting: dict[int, asyncio.Future[Http2Response]] = {}
        self._arrivals = 0
        self._silence: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._arrivals += 1
        if self._silence:
            self._silence.cancel()
            self._silence = None
        owed = bool(self._http.pings)
        try:
            for response in self._http.receive(data):
                if not (answer := self._waiting[response.stream]).done():
                    answer.set_result(response)
            self._flush()
        except ConnectionBroken as error:
            self.abort(str(error))
        if self._http.pings and not owed:
            asyncio.get_running_loop().call_later(_PING_DELAY_S, self._answer_pings)

    def _answer_pings(self) -> None:
        self._http.answer_pings()
        self._flush()

    def connection_lost(self, error: Exception | None) -> None:
        self.abort(str(error or "it closed the connection"))

    def abort(self, cause: str) -> None:
        self.open = False
        self._transport.abort()
        for answer in self._waiting.values():
            if not answer.done():
                answer.set_exception(ConnectionBroken(cause))

    async def exchange(self, headers: bytes, body: bytes, timeout_s: float) -> Http2Response:
        """Raises `ConnectionBroken` or `TimeoutError`."""
        if self._http.exhausted:
            self.abort("the connection has used all its streams")
        if not self.open:
            raise ConnectionBroken("the connection has closed")
        loop, arrivals = asyncio.get_running_loop(), self._arrivals
        stream = self._http.request(headers, body)
        answer: asyncio.Future[Http2Response] = loop.create_future()
        self._waiting[stream] = answer
        # If this process was the slow one, the answer is in the socket: look once more.
        timer = loop.call_later(timeout_s, loop.call_later, _LAST_LOOK_S, _expire, answer)
        try:
            self._flush()
            return await answer
        finally:
            timer.cancel()
            if arrivals == self._arrivals and self.open and not self._silence:
                # Other calls may have a longer timeout, or this one was cancelled.
                self._silence = loop.call_later(_SILENCE_S, self.abort, "it fell silent")
            del self._waiting[stream], answer  # A failed future and this frame would form a cycle.
            self._http.cancel(stream)
            self._flush()

    def _flush(self) -> None:
        if (data := self._http.drain()) and not self._transport.is_closing():
            self._transport.write(data)


def _expire(answer: asyncio.Future[Http2Response]) -> None:
    if not answer.done():
        answer.set_exception(TimeoutError())


class Channel:
    """Connects on first use, and again after a loss. It never resends a call.

    `objection` is given a way to read the member's copy, and says why it may not be relied on.
    """

    def __init__(
        self,
        address: str,
        tls: TlsConfig | None,
        vetting: MemberVerifier | None = None,
        objection: Callable[[Read], Awaitable[str]] | None = None,
    ) -> None:
        self.address = address
        self._objection = objection
        self._vetting = vetting
        self._context = member_context(tls, "h2") if tls else None
        self._connection: _GrpcConnection | None = None
        self._connecting = asyncio.Lock()
        self._headers: dict[str, bytes] = {}

    async def call(self, method: str, request: Message, reply: type[R], timeout_s: float) -> R:
        """Call a method such as `KV/Txn`. Connecting, if needed, may take as long again."""
        connection = self._connection
        if connection is None or not (connection.open and connection.vetted):
            connection = await self._connect(timeout_s)
            await self._vet(connection, timeout_s)
        return await self._call(connection, method, request, reply, timeout_s)

    async def _call(
        self,
        connection: _GrpcConnection,
        method: str,
        request: Message,
        reply: type[R],
        limit_s: float,
    ) -> R:
        data = request.SerializeToString()
        headers = self._headers.get(method) or self._encode_headers(method)
        try:
            body = len(data).to_bytes(_PREFIX_BYTES) + data
            response = await connection.exchange(headers, body, limit_s)
        except (OSError, ConnectionBroken) as error:
            raise self._failure(error, limit_s) from None
        if response.headers.get("grpc-status") != "0":
            cause = unquote(response.headers.get("grpc-message", "it dropped the call"))
            raise EtcdError(self.address, cause)
        return reply.FromString(response.body[_PREFIX_BYTES:])

    def _failure(self, error: Exception, timeout_s: float) -> EtcdError:
        if isinstance(error, TimeoutError):
            return EtcdError(self.address, f"no answer in {timeout_s:.2f} s", True)
        return EtcdError(self.address, str(error))

    async def _vet(self, connection: _GrpcConnection, timeout_s: float) -> None:
        if (vetting := self._vetting) and not connection.vetted:
            ask = partial(self._call, connection, limit_s=timeout_s)
            request = pb.RangeRequest(key=IDENTITY_KEY, serializable=True)
            listing = await ask("Cluster/MemberList", pb.Empty(), pb.MemberListResponse)
            found = (await ask("KV/Range", request, pb.RangeResponse)).kvs
            try:
                wanted = found and vetting.identity is not None
                identity = unseal(IDENTITY_KEY, found[0].value) if wanted else None
            except Damaged as error:
                raise EtcdError(self.address, str(error)) from None
            if why := vetting.objection(self.address, listing.members, identity):
                raise EtcdError(self.address, why)
            read = partial(ask, "KV/Range", reply=pb.RangeResponse)
            if self._objection and (why := await self._objection(read)):
                raise EtcdError(self.address, why)
        connection.vetted = True

    def vet_again(self) -> None:
        if self._connection:
            self._connection.vetted = False

    async def status(self, timeout_s: float = 1.0) -> pb.StatusResponse | None:
        """The member's own view, which needs no majority. None if it does not answer, or belongs
        to another cluster."""
        try:
            connection = await self._connect(timeout_s)
            status = await self._call(
                connection, "Maintenance/Status", pb.Empty(), pb.StatusResponse, timeout_s
            )
            if not status.is_learner:  # A learner will not list the members.
                await self._vet(connection, timeout_s)
        except EtcdError:
            return None
        return status

    async def look_up(self, key: bytes, default: T, timeout_s: float = 1.0) -> T:
        """A stored value of the default's type, from the member's own copy."""
        request = pb.RangeRequest(key=key, serializable=True)
        found = (await self.call("KV/Range", request, pb.RangeResponse, timeout_s)).kvs
        return decode(key, unseal(key, found[0].value), type(default)) if found else default

    async def commit_nothing(self, timeout_s: float = 2.0) -> pb.Header:
        """Take an empty entry through the log, which even a full ledger allows. The answer shows
        that this member is in touch with a majority, and has applied all that came before."""
        nothing = pb.DeleteRequest(key=ABSENT_KEY)
        return (await self.call("KV/DeleteRange", nothing, pb.Ack, timeout_s)).header

    async def close(self) -> None:
        if self._connection:
            self._connection.abort("the connection was closed")

    async def _connect(self, timeout_s: float) -> _GrpcConnection:
        try:
            async with asyncio.timeout(timeout_s), self._connecting:
                if self._connection is None or not self._connection.open:
                    _, self._connection = await self._host.connect(
                        self._open, lambda it: it[0].abort()
                    )
                return self._connection
        except OSError as error:
            raise self._failure(error, timeout_s) from None

    @cached_property
    def _host(self) -> HostName:
        return HostName(split_address(self.address)[0])

    async def _open(self, address: str) -> tuple[asyncio.Transport, _GrpcConnection]:
        name, port = split_address(self.address)
        return await asyncio.get_running_loop().create_connection(
            _GrpcConnection,
            address,
            port,
            ssl=self._context,
            server_hostname=name if self._context else None,
        )

    def _encode_headers(self, method: str) -> bytes:
        headers = {
            ":method": "POST",
            ":scheme": "https" if self._context else "http",
            ":path": f"/etcdserverpb.{method}",
            ":authority": self.address,
            "content-type": "application/grpc",
            "te": "trailers",
        }
        return self._headers.setdefault(method, encode_headers(headers))
