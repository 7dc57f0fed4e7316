"""Becomes a tool's program when its worker says so, and ends if the worker dies first.

Its arguments are two descriptors: one that brings the program, and one on which `subprocess`
expects an error, in its own format. It imports only what is built in, to start sooner.
"""

import _signal  # type: ignore[import-not-found]
import errno
import marshal
import posix
import sys


def main() -> None:
    orders, errors = map(int, sys.argv[1:])
    posix.set_inheritable(errors, False)
    try:
        with open(orders, "rb") as file:
            paths, args, environment, restore_signals = marshal.load(file)
    except EOFError:
        return
    if restore_signals:
        _signal.signal(_signal.SIGPIPE, _signal.SIG_DFL)
        _signal.signal(_signal.SIGXFSZ, _signal.SIG_DFL)
    posix.write(errors, _execute(paths, args, environment).encode())


def _execute(paths: list[bytes], args: list[bytes], environment: dict[bytes, bytes]) -> str:
    """Returns only if it fails. A program that was found is reported before one that was not."""
    missing = (errno.ENOENT, errno.ENOTDIR)
    why = errno.ENOENT
    for path in paths:
        try:
            posix.execve(path, args, environment)
        except ValueError as error:
            return f"ValueError:0:{error}"
        except OSError as error:
            why = (error.errno or why) if why in missing else why
    return f"OSError:{why:x}:"


if __name__ == "__main__":
    main()
    posix._exit(255)
