"""How many bytes the kernel holds for a local upload that its server has stopped reading.

    python experiments/upload_buffers/measure.py

Each row is one setting of the listening socket. See journal/connection-bursts.md.
"""

import socket
import time
from contextlib import suppress

BODY = memoryview(bytes(16_000_000))
SETTINGS = [(0, 0), (0, 16_384), (8960, 16_384), (1460, 0), (1460, 16_384), (1460, 8192)]
READ_AHEAD_BYTES = (16_384, 100_000)


def held_kb(segment_bytes, window_bytes, read_bytes):
    with socket.socket() as listener:
        if segment_bytes:
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_bytes)
        if window_bytes:
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, window_bytes)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        with socket.create_connection(listener.getsockname()) as client:
            server, _ = listener.accept()
            client.setblocking(False)
            sent, unread = 0, read_bytes
            for _ in range(30):
                with suppress(BlockingIOError):
                    sent += client.send(BODY)
                unread -= len(server.recv(unread)) if unread else 0
                time.sleep(0.005)
            server.close()
    return (sent - read_bytes) // 1000


if __name__ == "__main__":
    print("segment  window  KB held after reading", *READ_AHEAD_BYTES)
    for segment, window in SETTINGS:
        held = (f"{held_kb(segment, window, read):8}" for read in READ_AHEAD_BYTES)
        print(f"{segment or 'usual':>7} {window or 'usual':>7}", *held)
