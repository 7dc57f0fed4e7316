"""Random edits to a folder, and a description of one that shares no code with Stoker's."""

import os
import shutil
import socket
import stat
from contextlib import chdir, suppress
from pathlib import Path

NAMES = [b"a", b"b", b"c", b"a.b", b"-rf", b"new\nline", b"\xff\xfe", "é ü".encode(), b"x" * 255]


def paths_in(top):
    found = [os.fsencode(top)]
    for path in found:
        if stat.S_ISDIR(os.lstat(path).st_mode):
            found += (path + b"/" + name for name in sorted(os.listdir(path)))
    return found


def describe(top, sockets=True):
    """By path: its mode, time and content, the first name of its inode, and its attributes."""
    described, first_names = {}, {}
    for path in paths_in(top):
        found, name, content = os.lstat(path), path.removeprefix(os.fsencode(top)), None
        if stat.S_ISREG(found.st_mode):
            content = Path(os.fsdecode(path)).read_bytes()
        elif stat.S_ISLNK(found.st_mode):
            content = os.readlink(path)
        if sockets or not stat.S_ISSOCK(found.st_mode):
            first = first_names.setdefault(found.st_ino, name)
            names = os.listxattr(path, follow_symlinks=False)
            tags = {it: os.getxattr(path, it) for it in names if it.startswith("user.")}
            described[name] = found.st_mode, found.st_mtime_ns, content, first, tags
    return described


def _remove(path):
    (shutil.rmtree if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink)(path)


def _write(path, data, flags=os.O_TRUNC):
    with open(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW | flags), "wb") as file:
        file.write(data)


def _overwrite_and_hide(path, rng):
    before = os.stat(path)
    _write(path, rng.randbytes(before.st_size), 0)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def _bind(folder):
    with chdir(folder), socket.socket(socket.AF_UNIX) as listener:
        listener.bind("a")


def _swap(one, other, spare):
    os.rename(one, spare), os.rename(other, one), os.rename(spare, other)


def edit(top, rng):
    """Some edits cannot be made, and do nothing or half of what they would."""
    modes = {path: os.lstat(path).st_mode for path in paths_in(top)}
    folder = rng.choice([path for path, mode in modes.items() if stat.S_ISDIR(mode)])
    new, absent = folder + b"/" + rng.choice(NAMES), folder + b"/absent"
    old, other = rng.choices(list(modes)[1:] or [new], k=2)
    file = rng.choice([path for path, mode in modes.items() if stat.S_ISREG(mode)] or [absent])
    data = rng.choice([b"", b"same", b"z" * 3000, rng.randbytes(10), rng.randbytes(5000)])
    edits = [
        *[lambda: _write(new, data, os.O_EXCL), lambda: os.mkdir(new)] * 3,
        lambda: _write(file, data),
        lambda: _write(file, data, os.O_APPEND),
        lambda: _overwrite_and_hide(file, rng),
        lambda: _remove(old),
        lambda: (_remove(old), os.mkdir(old), _write(old + b"/a", data)),
        lambda: (_remove(old), _write(old, data)),
        lambda: os.rename(old, new),
        lambda: _swap(old, other, absent),
        lambda: os.symlink(rng.choice([b"nowhere", b"../nowhere/\xff"]), new),
        lambda: os.link(file, new, follow_symlinks=False) if os.path.isfile(file) else None,
        lambda: os.chmod(file, rng.choice([0o644, 0o755, 0o600, 0o444])),
        lambda: os.chmod(folder, rng.choice([0o700, 0o755, 0o1777, 0o555])),
        lambda: os.utime(old, ns=(0, rng.randrange(2 * 10**18)), follow_symlinks=False),
        lambda: os.setxattr(rng.choice([file, folder]), f"user.{rng.choice('ab')}", data[:50]),
        lambda: os.removexattr(rng.choice([file, folder]), "user.a"),
        lambda: os.mkfifo(new),
        lambda: _bind(folder),
    ]
    with suppress(OSError):
        rng.choice(edits)()
