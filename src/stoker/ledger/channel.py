"""One gRPC connection to one etcd member."""

from pathlib import Path
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message

from stoker.config import TlsConfig
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.wire import etcd_pb2 as pb

R = TypeVar("R", bound=Message)

_OPTIONS = (
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_channelz", 0),
    ("grpc.service_config_disable_resolution", 1),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 300),
    ("grpc.min_reconnect_backoff_ms", 2000),  # Despite its name, the time allowed for connecting.
    # Without these, a connection that outlives a partition sits in TCP's backoff long after it.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 3000),
)


class EtcdError(LedgerUnavailable):
    """A member refused a call, or did not answer it."""

    def __init__(self, address: str, code: grpc.StatusCode, details: str) -> None:
        super().__init__(f"the ledger member at {address} failed: {details}")
        self.timed_out = code is grpc.StatusCode.DEADLINE_EXCEEDED
        self.details = details


class Channel:
    """Connects on first use, and again after a loss. It never resends a call."""

    def __init__(self, address: str, tls: TlsConfig | None) -> None:
        self.address = address
        self._methods: dict[str, Any] = {}
        if tls is None:
            self._channel = grpc.aio.insecure_channel(address, _OPTIONS)
        else:
            files = (Path(path).read_bytes() for path in (tls.ca, tls.key, tls.cert))
            credentials = grpc.ssl_channel_credentials(*files)
            self._channel = grpc.aio.secure_channel(address, credentials, _OPTIONS)

    async def call(self, method: str, request: Message, reply: type[R], timeout_s: float) -> R:
        """Call a method such as `KV/Txn`."""
        stub = self._methods.get(method)
        if stub is None:
            stub = self._methods[method] = self._channel.unary_unary(f"/etcdserverpb.{method}")
        try:
            return reply.FromString(await stub(request.SerializeToString(), timeout=timeout_s))
        except grpc.aio.AioRpcError as error:
            raise EtcdError(self.address, error.code(), error.details() or "") from None

    async def status(self, timeout_s: float = 1.0) -> pb.StatusResponse | None:
        """The member's own view, which needs no majority. None if it does not answer."""
        try:
            return await self.call("Maintenance/Status", pb.Empty(), pb.StatusResponse, timeout_s)
        except EtcdError:
            return None

    async def close(self) -> None:
        await self._channel.close()
