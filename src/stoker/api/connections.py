"""What a connection may cost outside a handler, where nobody knows its tenant yet.

aiohttp has no option for any of this, so its protocol is extended, protected attributes and all.
"""

import asyncio
from typing import Any

from aiohttp import StreamReader, web

from stoker.timeshare import TimeShare, Turn

HEAD_BYTES_MAX = 32 << 10
"""Of a request's line and headers, while they are unfinished."""
READ_AHEAD_BYTES = 32 << 10
"""aiohttp stops reading a body that waits once it holds twice this, or 2,048 chunks."""
PIPELINED_MAX = 2
"""Nothing more is read while this many requests wait behind the one in progress."""

_TOO_LARGE = (
    b"HTTP/1.1 431 Request Header Fields Too Large\r\nContent-Type: text/plain\r\n"
    b"Connection: close\r\n\r\nA request's headers are over the limit of %d KiB.\n"
) % (HEAD_BYTES_MAX >> 10)


class Connection(web.RequestHandler):
    def __init__(self, server: web.Server, timeshare: TimeShare, **options: Any) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            read_bufsize=READ_AHEAD_BYTES,
            # Handlers inflate bodies and discard unread ones, on their tenants' time.
            auto_decompress=False,
            lingering_time=0,
            **options,
        )
        self._max_msg_queue_size, self._msg_queue_resume_size = PIPELINED_MAX, PIPELINED_MAX - 1
        self._timeshare = timeshare
        self._last_body: StreamReader | None = None
        self._head_bytes = 0

    def data_received(self, data: bytes) -> None:
        requests, in_head = self._request_count, not self._last_body or self._last_body.is_eof()
        super().data_received(data)
        if self._request_count != requests:
            self._last_body, self._head_bytes = self._messages[-1][1], 0
        elif in_head and len(self._messages) < PIPELINED_MAX:
            self._head_bytes += len(data)
            if self._head_bytes > HEAD_BYTES_MAX and self.transport:
                if not self._request_in_progress:
                    self.transport.write(_TOO_LARGE)
                self.force_close()

    def connection_lost(self, exc: BaseException | None) -> None:
        """A client that dies with thousands of streams open loses them all at once."""
        lost, turn = super().connection_lost, Turn()
        self._last_body = None
        turn.add_done_callback(lambda _: lost(exc))
        self._timeshare.wake("/closing", [turn])
