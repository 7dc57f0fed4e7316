"""Keeps the machine's later mounts out of a confinement, given the id of its first process.

Bubblewrap lets them in, and they stay writable even below a path that is read-only. This runs
outside, as the user who owns the confinement, and needs only the standard library. It is a program
because a process that has threads cannot enter a namespace.
"""

import ctypes
import fcntl
import os
import sys

NS_GET_USERNS = 0xB701
_MS_REC, _MS_PRIVATE = 1 << 14, 1 << 18

if __name__ == "__main__":
    libc = ctypes.CDLL(None, use_errno=True)
    mounts = os.open(f"/proc/{sys.argv[1]}/ns/mnt", os.O_RDONLY)
    if (
        libc.setns(fcntl.ioctl(mounts, NS_GET_USERNS), 0)
        or libc.setns(mounts, 0)
        or libc.mount(None, b"/", None, ctypes.c_ulong(_MS_REC | _MS_PRIVATE), None)
    ):
        sys.exit(f"its mounts cannot be made private: {os.strerror(ctypes.get_errno())}")
