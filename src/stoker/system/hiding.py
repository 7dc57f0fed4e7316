"""Keeps a node's key, its cluster's file and its ledger from the processes that run the app's code.

A forker takes a mount namespace of its own, in which each of their folders is covered. One that may
not make it by itself makes a user namespace too. Its workers then give up the capabilities with
which they could take a cover off. Since they have fewer than the node, or none in its user
namespace, the kernel also refuses them its memory, and its view of the files under /proc.

As a program it needs only the standard library. `try PATHS` says why this machine cannot do that,
`run COMMAND` runs a forker in a user namespace, and `show PID POINTS -- PATHS` gives a forker the
mounts that its node now has at those points.
"""

import ctypes
import errno
import os
import stat
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

_NEWNS, _NEWUSER = 0x20000, 0x10000000
_INERT = 0xF
"""Read-only, with no devices, programs or set-user-id."""
_RECURSIVE, _SLAVE = 0x4000, 0x80000
_OPEN_TREE, _MOVE_MOUNT = 428, 429
_HERE, _CLONE_ALL, _FROM_DESCRIPTOR, _DETACH = -100, 0x8001, 4, 2
_PR_CAPBSET_READ, _PR_CAPBSET_DROP, _CAPABILITY_VERSION = 23, 24, 0x20080522
_PR_CAP_AMBIENT, _PR_CAP_AMBIENT_RAISE = 47, 2
_SETPCAP, _SYS_ADMIN = 8, 21
_UNCOVERING = {
    "DAC_READ_SEARCH": 2,
    "SYS_MODULE": 16,
    "SYS_RAWIO": 17,
    "SYS_PTRACE": 19,
    "SYS_ADMIN": _SYS_ADMIN,
    "PERFMON": 38,
    "BPF": 39,
}

_libc = ctypes.CDLL(None, use_errno=True)


class Covers:
    """Make it first, since it may start the program again. Raises `OSError`."""

    def __init__(self, paths: Sequence[str]) -> None:
        self._paths, self._uid = paths, os.geteuid()
        if paths:
            _enter_namespace()
            self.renew()

    def renew(self) -> None:
        """A mount above a folder would bring another into view."""
        for path in self._paths:
            if os.access(path, os.F_OK):  # What this user cannot reach needs no cover.
                with suppress(FileNotFoundError):
                    _cover(path)

    def seal(self) -> None:
        """In a new worker, before it has threads."""
        if self._paths:
            # An ordinary user has every capability in its namespace, and had none before.
            _keep_only(0 if self._uid else ~sum(1 << number for number in _UNCOVERING.values()))


def _capabilities() -> tuple[Any, Any]:
    """The sets are the effective, permitted and inheritable: their low words, then their high."""
    header, sets = (ctypes.c_uint32 * 2)(_CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()
    _call("capget", header, sets)
    return header, sets


def _keep_only(kept: int) -> None:
    for number in () if os.geteuid() else range(64):  # Root's programs would have them again.
        if not kept >> number & 1 and _libc.prctl(_PR_CAPBSET_READ, *_words(number)) == 1:
            _call("prctl", _PR_CAPBSET_DROP, *_words(number))
    header, sets = _capabilities()
    sets[:] = [bits & kept >> 32 * (at // 3) for at, bits in enumerate(sets)]
    _call("capset", header, sets)


def _words(first: int, second: int = 0) -> list[ctypes.c_ulong]:
    return [ctypes.c_ulong(each) for each in (first, second, 0, 0)]


def _call(name: str, *args: object) -> int:
    if (answer := int(getattr(_libc, name)(*args))) < 0:
        raise OSError(number := ctypes.get_errno(), f"{name}: {os.strerror(number)}")
    return answer


def _mount(source: str, path: str, kind: bytes | None, flags: int) -> None:
    options = b"mode=000" if kind else None
    _call("mount", os.fsencode(source), os.fsencode(path), kind, ctypes.c_ulong(flags), options)


def _enter_namespace() -> None:
    if sys.platform != "linux":
        raise OSError(errno.ENOSYS, "only Linux has mount namespaces")
    if _libc.unshare(_NEWNS):
        if len(os.listdir("/proc/self/task")) > 1:
            # A process with threads gets no user namespace, and `site` may start one.
            again = [sys.executable, *sys.orig_argv[1:]]
            os.execv(sys.executable, [sys.executable, "-IS", __file__, "run", *again])
        _enter_user_namespace()
    _mount("none", "/", None, _RECURSIVE | _SLAVE)  # The machine must not get the covers.


def _enter_user_namespace() -> None:
    """It has a mount namespace. Root keeps its rights over other users' files, and gains none."""
    uid, gid, me = os.geteuid(), os.getegid(), Path("/proc/self").resolve()
    sets = _capabilities()[1]
    with _then_from_outside(partial(_map_every_id, me)):
        _call("unshare", _NEWUSER | _NEWNS)
    if not (me / "uid_map").read_text():
        (me / "uid_map").write_text(f"{uid} {uid} 1")
    if not (me / "gid_map").read_text():
        (me / "setgroups").write_text("deny")
        (me / "gid_map").write_text(f"{gid} {gid} 1")
    if not uid:
        _keep_only(sets[0] | sets[3] << 32 | 1 << _SYS_ADMIN | 1 << _SETPCAP)


def _map_every_id(process: Path) -> None:
    """Only one that may become any user can, and only from outside the namespace."""
    for name in ("uid_map", "gid_map"):
        spans = map(str.split, Path("/proc/self", name).read_text().splitlines())
        with suppress(OSError):
            (process / name).write_text("".join(f"{at} {at} {count}\n" for at, _, count in spans))


@contextmanager
def _then_from_outside(act: Callable[[], None]) -> Iterator[None]:
    """A fork that is made before the block acts after it."""
    waiting, done = os.pipe()
    if not (pid := os.fork()):
        try:
            os.close(done)
            os.read(waiting, 1)
            act()
        finally:
            os._exit(0)
    try:
        yield
    finally:
        os.close(waiting)
        os.close(done)
        with suppress(ChildProcessError):  # SIGCHLD is ignored, and it has waited all the same.
            os.waitpid(pid, 0)


def _run(command: list[str]) -> None:
    """The command keeps the right to mount."""
    _enter_user_namespace()
    header, sets = _capabilities()
    sets[2] |= 1 << _SYS_ADMIN
    _call("capset", header, sets)
    _call("prctl", _PR_CAP_AMBIENT, *_words(_PR_CAP_AMBIENT_RAISE, _SYS_ADMIN))
    os.execv(command[0], command)


def _cover(folder: str) -> None:
    """With an empty one, unless it is one already."""
    if not (os.stat(folder).st_mode == stat.S_IFDIR and os.path.ismount(folder)):
        _mount("hidden", folder, b"tmpfs", _INERT)


def _show(forker: str, points: list[str], paths: list[str]) -> None:
    """Each is cloned from a new namespace like the forker's, so it comes with its covers."""
    users, mounts = (os.open(f"/proc/{forker}/ns/{kind}", os.O_RDONLY) for kind in ("user", "mnt"))
    if not os.path.samestat(os.fstat(users), os.stat("/proc/self/ns/user")):
        _call("setns", users, _NEWUSER)
    Covers(paths)
    shown = [each for each in sorted(points) if not any(map(Path(each).is_relative_to, paths))]
    trees = {
        point: _call("syscall", _OPEN_TREE, _HERE, point, _CLONE_ALL)
        for point in filter(os.path.exists, map(os.fsencode, shown))
    }
    _call("setns", mounts, _NEWNS)

    def differs(point: bytes) -> bool:
        return not os.path.samestat(os.stat(point), os.fstat(trees[point]))

    for point in filter(differs, trees):
        _libc.umount2(point, _DETACH)  # It may have none there, or one that is locked.
        if differs(point):
            _call("syscall", _MOVE_MOUNT, trees[point], b"", _HERE, point, _FROM_DESCRIPTOR)


if __name__ == "__main__":
    try:
        if sys.argv[1] == "run":
            _run(sys.argv[2:])
        elif sys.argv[1] == "show":
            _show(sys.argv[2], sys.argv[3 : (at := sys.argv.index("--"))], sys.argv[at + 1 :])
        else:
            Covers(sys.argv[2:]).seal()
    except OSError as refusal:
        sys.exit(str(refusal))
