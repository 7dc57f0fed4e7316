"""Passes what tools and their programs print to the node's log, without its credentials."""

import os
import select
import threading
from contextlib import suppress

from stoker.observe.logs import redact

LINE_BYTES_MAX = 1 << 16
LINE_WAIT_MS = 1000
"""A credential may come in two writes, so a line that has not ended is held for this long."""


class LogPipe:
    """What is written to `inlet` comes out of `outlet`, until every copy of `inlet` is closed."""

    def __init__(self, outlet: int) -> None:
        self._outlet = outlet
        self._source, self.inlet = os.pipe()
        self.thread = threading.Thread(target=self._relay, name="tool output", daemon=True)
        self.thread.start()

    def _relay(self) -> None:
        poller, held = select.poll(), b""
        poller.register(self._source, select.POLLIN)
        while chunk := os.read(self._source, LINE_BYTES_MAX):
            held += chunk
            end = held.rfind(b"\n") + 1
            if len(held) - end > LINE_BYTES_MAX:  # Its last words may be the start of a credential.
                end = max(held.rfind(b" ", end, held.rfind(b" ")), 0) or len(held)
            self._write(held[:end])
            if (held := held[end:]) and not poller.poll(LINE_WAIT_MS):
                self._write(held)
                held = b""
        self._write(held)
        os.close(self._source)

    def _write(self, text: bytes) -> None:
        left = redact(text.decode(errors="surrogateescape")).encode(errors="surrogateescape")
        with suppress(OSError):  # A log that is full or closed must not stop the tools.
            while left:
                left = left[os.write(self._outlet, left) :]
