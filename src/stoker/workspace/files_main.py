"""Reads a file, or replaces it with its standard input, which for `put` is in base64.

It runs inside a workspace's confinement, and needs only the standard library. It answers on
descriptor 3, so nothing that Python prints can be taken for a part of the file.
"""

import os
import signal
import stat
import sys
from binascii import a2b_base64


def read(path: str, max_bytes: int) -> bytes:
    if os.path.isdir(path):
        raise OSError(0, "Is a folder: list it with ls")
    if not stat.S_ISREG(os.stat(path).st_mode):
        raise OSError(0, "Not a regular file")
    with open(path, "rb") as file:
        return file.read(max_bytes)


def write(path: str, data: bytes, size: int, draft: str) -> None:
    """However it is stopped, the file is wholly old or wholly new. The jail removes the draft."""
    if len(data) != size:
        raise OSError(0, "The text did not arrive whole")
    folder = os.path.dirname(real := os.path.realpath(path))
    os.makedirs(folder, exist_ok=True)
    try:
        mode: int | None = os.stat(real).st_mode
    except FileNotFoundError:
        mode = None
    if path.endswith("/") or not (mode is None or stat.S_ISREG(mode)):
        raise OSError(0, "Not a regular file")
    if mode is not None:
        os.close(os.open(real, os.O_WRONLY))  # A rename would not ask the file's permissions.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # The rest is brief.
    with open(draft := os.path.join(folder, draft), "xb") as file:
        if mode is not None:
            os.chmod(draft, stat.S_IMODE(mode))
        file.write(data)
    os.replace(draft, real)


def main() -> None:
    action, name, count, draft = sys.argv[1:]
    with open(3, "wb") as answer:
        try:
            size = int(count)
            if action == "read":
                answer.write(read(name, size))
            else:
                given = sys.stdin.buffer.read()
                write(name, a2b_base64(given) if action == "put" else given, size, draft)
        except OSError as error:
            answer.write(os.fsencode(f"{name}: {error.strerror}"))
            sys.exit(1)
