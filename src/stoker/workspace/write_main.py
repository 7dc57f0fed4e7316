"""Replaces a file with its standard input, so that however it is stopped the file is wholly old
or wholly new. It runs inside a workspace's confinement, and needs only the standard library."""

import os
import signal
import stat
import sys


def replace(path: str, data: bytes) -> None:
    folder = os.path.dirname(real := os.path.realpath(path))
    os.makedirs(folder, exist_ok=True)
    try:
        mode: int | None = os.stat(real).st_mode
    except FileNotFoundError:
        mode = None
    if path.endswith("/") or not (mode is None or stat.S_ISREG(mode)):
        sys.exit(f"{path}: Not a regular file")
    if mode is not None:
        os.close(os.open(real, os.O_WRONLY))  # A rename would not ask the file's permissions.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # The rest is brief, and leaves no draft behind.
    draft = os.path.join(folder, f".stoker-{os.urandom(6).hex()}")
    with open(draft, "xb") as file:
        try:
            if mode is not None:
                os.chmod(draft, stat.S_IMODE(mode))
            file.write(data)
            file.flush()
            os.replace(draft, real)
        except OSError:
            os.unlink(draft)
            raise


if __name__ == "__main__":
    if len(given := sys.stdin.buffer.read()) != int(sys.argv[2]):
        sys.exit("the text did not arrive whole")
    try:
        replace(sys.argv[1], given)
    except OSError as error:
        sys.exit(f"{sys.argv[1]}: {error.strerror}")
