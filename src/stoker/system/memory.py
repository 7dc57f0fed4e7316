"""How much memory this process could still be given."""

from contextlib import suppress
from pathlib import Path

import psutil

_CGROUPS = {
    "": ("/sys/fs/cgroup", "memory.max", "memory.current", "inactive_file"),
    "memory": (
        "/sys/fs/cgroup/memory",
        "memory.limit_in_bytes",
        "memory.usage_in_bytes",
        "total_inactive_file",
    ),
}


def memory() -> list[tuple[int, int]]:
    """The limit and the free bytes of the machine, and of each cgroup that this process is in."""
    machine = psutil.virtual_memory()
    found = [(machine.total, machine.available)]
    with suppress(OSError):
        for line in Path("/proc/self/cgroup").read_text().splitlines():
            _, controller, inner = line.split(":", 2)
            if controller in _CGROUPS:
                root, *names = _CGROUPS[controller]
                # A container sees its own cgroup at the root, whatever that file calls it.
                for folder in (own := Path(inner.lstrip("/")), *own.parents):
                    with suppress(OSError, ValueError):  # It is not there, or its limit is "max".
                        found += _of_cgroup(root / folder, machine.total, *names)
    return found


def _of_cgroup(
    folder: Path, machine_bytes: int, limit: str, used: str, reclaimable: str
) -> list[tuple[int, int]]:
    if (most := int((folder / limit).read_text())) >= machine_bytes:
        return []
    counts = dict(line.split() for line in (folder / "memory.stat").read_text().splitlines())
    return [(most, most - int((folder / used).read_text()) + int(counts.get(reclaimable, 0)))]
