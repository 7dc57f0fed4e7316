"""Keeps a node's key, its cluster's file and its ledger from the processes that run the app's code.

A forker takes a mount namespace of its own, in which each such path is covered. One that may not
make it by itself makes a user namespace too. Its workers then give up the capabilities with which
they could take a cover off. Since they have fewer than the node, or none in its user namespace,
the kernel also refuses them its memory, and its view of the files under /proc.

Run as a program, which needs only the standard library, it says why this machine cannot do that.
"""

import ctypes
import errno
import os
import stat
import sys
from collections.abc import Sequence
from contextlib import suppress

LOOK_S = 0.05
"""A file that is replaced loses its cover, so the forker looks this often."""

_NEWNS, _NEWUSER = 0x20000, 0x10000000
_INERT = 0xF
"""Read-only, with no devices, programs or set-user-id."""
_REMOUNT, _BIND, _RECURSIVE, _SLAVE = 0x20, 0x1000, 0x4000, 0x80000
_PR_CAPBSET_READ, _PR_CAPBSET_DROP, _CAPABILITY_VERSION = 23, 24, 0x20080522
_UNCOVERING = {
    "DAC_READ_SEARCH": 2,
    "SYS_MODULE": 16,
    "SYS_RAWIO": 17,
    "SYS_PTRACE": 19,
    "SYS_ADMIN": 21,
    "PERFMON": 38,
    "BPF": 39,
}

_libc = ctypes.CDLL(None, use_errno=True)


class Covers:
    """Make it in a process with one thread. With no paths it does nothing. Raises `OSError`."""

    def __init__(self, paths: Sequence[str]) -> None:
        self._paths, self._uid = paths, os.geteuid()
        if paths:
            _enter_namespace()
            self.renew()

    @property
    def wait_s(self) -> float | None:
        """The longest that may pass before the next `renew`."""
        return LOOK_S if self._paths else None

    def renew(self) -> None:
        for path in self._paths:
            if os.access(path, os.F_OK):  # What this user cannot reach needs no cover.
                with suppress(FileNotFoundError):
                    _cover(path)

    def seal(self) -> None:
        """In a new worker, before it has threads."""
        if not self._paths:
            return
        for number in () if os.geteuid() else _UNCOVERING.values():
            args = [ctypes.c_ulong(each) for each in (number, 0, 0, 0)]
            if _libc.prctl(_PR_CAPBSET_READ, *args) == 1:  # Root's programs would have it again.
                _call("prctl", _PR_CAPBSET_DROP, *args)
        # An ordinary user has every capability in its namespace, and had none before.
        kept = 0 if self._uid else ~sum(1 << number for number in _UNCOVERING.values())
        header, sets = (ctypes.c_uint32 * 2)(_CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()
        _call("capget", header, sets)
        sets[:] = [bits & kept >> 32 * (at // 3) for at, bits in enumerate(sets)]
        _call("capset", header, sets)


def _call(name: str, *args: object) -> None:
    if getattr(_libc, name)(*args):
        raise OSError(number := ctypes.get_errno(), f"{name}: {os.strerror(number)}")


def _mount(source: str, path: str, kind: bytes | None, flags: int) -> None:
    options = b"mode=000" if kind else None
    _call("mount", os.fsencode(source), os.fsencode(path), kind, ctypes.c_ulong(flags), options)


def _enter_namespace() -> None:
    if sys.platform != "linux":
        raise OSError(errno.ENOSYS, "only Linux has mount namespaces")
    if _libc.unshare(_NEWNS):
        uid, gid = os.geteuid(), os.getegid()
        _call("unshare", _NEWUSER | _NEWNS)
        maps = {"setgroups": "deny", "uid_map": f"{uid} {uid} 1", "gid_map": f"{gid} {gid} 1"}
        for name, text in maps.items():
            with open(f"/proc/self/{name}", "w") as file:
                file.write(text)
    _mount("none", "/", None, _RECURSIVE | _SLAVE)  # The machine must not get the covers.


def _cover(path: str) -> None:
    """A folder becomes an empty one, and a file a device that even root may not open."""
    mode = os.stat(path).st_mode
    if stat.S_ISDIR(mode) and not (
        mode == stat.S_IFDIR and os.path.ismount(os.path.realpath(path))
    ):
        _mount("hidden", path, b"tmpfs", _INERT)
    elif stat.S_ISREG(mode):
        _mount(os.devnull, path, None, _BIND)
        try:
            _mount("none", path, None, _REMOUNT | _BIND | _INERT)
        except OSError as error:
            if error.errno != errno.EINVAL:  # Then it has been replaced again, and is next.
                raise


if __name__ == "__main__":
    try:
        Covers(sys.argv[1:]).seal()
    except OSError as refusal:
        sys.exit(str(refusal))
