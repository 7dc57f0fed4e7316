"""A confinement whose root is a folder of the user's, in place of the machine's own programs.

Stoker's own programs in there still run on the node's Python. That is shown under `/.stoker` with
its C library, and started through that library's loader, so the image may have any other.
"""

import ctypes
import errno
import os
import sys
from collections.abc import Callable, Container, Iterator
from functools import cache
from pathlib import Path

from stoker.errors import ConfigError

PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
_OWN = "/.stoker"
_REPLACED = "/proc", "/sys", "/dev", "/tmp", "/workspace", _OWN
_AT_BASE, _LINKS_MAX = 7, 40
_PROGRAMS = Path(__file__).resolve().parent


@cache
def _python() -> tuple[str, str, list[str]]:
    """Its loader if it has one, its program, and the folders of the libraries that it needs."""
    look_up = ctypes.CDLL(None).getauxval
    look_up.restype = ctypes.c_ulong
    lines = (line.split(maxsplit=5) for line in Path("/proc/self/maps").read_text().splitlines())
    mapped = {
        int(each[0].partition("-")[0], 16): Path(each[5].removesuffix(" (deleted)"))
        for each in lines
        if each[5:]
    }
    loader = mapped.get(look_up(_AT_BASE))
    needed = (it for it in mapped.values() if it.name.startswith(("libc.", "libc-", "libpython")))
    folders = sorted({str(each.parent) for each in (*needed, *filter(None, [loader]))})
    return str(loader or ""), os.path.realpath(getattr(sys, "_base_executable", "")), folders


def python() -> tuple[list[str], str]:
    """The words that run Python inside such a confinement, and where this package is there."""
    loader, program, folders = _python()
    loading = [_OWN + loader, "--library-path", ":".join(_OWN + each for each in folders)]
    return [*(loading if loader else ()), _OWN + program], f"{_OWN}{_PROGRAMS}"


def mounts(image: str, replaced: Container[str]) -> list[str]:
    """Bubblewrap's words for the image, less the `replaced` files of /etc."""
    try:
        words = [*_entries(image, "", lambda path: path in replaced or path in _REPLACED)]
    except OSError as error:
        raise ConfigError(f"the image {image} cannot be read: {error.strerror}") from None
    for path in dict.fromkeys([os.path.realpath(sys.base_prefix), *_python()[2], str(_PROGRAMS)]):
        words += "--ro-bind", path, _OWN + path
    return words


def _entries(image: str, folder: str, is_replaced: Callable[[str], bool]) -> Iterator[str]:
    """A link is made again, since to follow it here would show a file of the machine's. An empty
    folder is made again too, so that `readable` paths can be put in it."""
    for entry in sorted(os.scandir(image + folder), key=lambda each: each.name):
        if is_replaced(path := f"{folder}/{entry.name}"):
            continue
        if entry.is_symlink() and path == "/etc":
            yield from _linked_settings(image, is_replaced)
        elif entry.is_symlink():
            yield from ("--symlink", os.readlink(entry), path)
        elif entry.is_dir() and (path == "/etc" or _is_empty(entry)):
            yield from (
                "--dir",
                path,
                *(_entries(image, path, is_replaced) if path == "/etc" else ()),
            )
        else:
            yield from ("--ro-bind", entry.path, path)


def _linked_settings(image: str, is_replaced: Callable[[str], bool]) -> Iterator[str]:
    """Where /etc is a link, it becomes a folder of links, so that some files can be replaced."""
    yield from ("--dir", "/etc")
    target = _resolved(image, "/etc")
    for name in sorted(os.listdir(image + target)) if os.path.isdir(image + target) else ():
        if not is_replaced(path := f"/etc/{name}"):
            yield from ("--symlink", f"{target}/{name}", path)


def _resolved(image: str, path: str) -> str:
    """As `realpath`, with the image as the root."""
    done, names, links = "/", path.split("/"), 0
    while names:
        done = os.path.normpath(os.path.join(parent := done, names.pop(0)))
        if done != "/" and os.path.islink(image + done):
            if (links := links + 1) > _LINKS_MAX:
                raise OSError(errno.ELOOP, f"its {path} is a loop of links")
            target = os.readlink(image + done)
            done, names[:0] = "/" if target.startswith("/") else parent, target.split("/")
    return done


def _is_empty(folder: os.PathLike[str]) -> bool:
    return not (os.access(folder, os.R_OK) and os.listdir(folder))
