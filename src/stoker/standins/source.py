"""Real source text, which compresses and escapes as a coding agent's files do."""

import sysconfig
from functools import cache
from pathlib import Path

from xxhash import xxh3_64_intdigest


@cache
def _corpus() -> str:
    """The standard library of the Python that runs this, so all machines need the same one."""
    root = Path(sysconfig.get_path("stdlib"))
    paths = sorted([*root.glob("*.py"), *root.glob("*/*.py")])
    own = (path for path in paths if path.parent.name != "site-packages")
    return "".join(path.read_text("ascii", "ignore") for path in own)


def source(seed: int | str, size: int) -> str:
    """Exactly `size` ASCII characters, which open with a stamp of the seed."""
    corpus, stamp = _corpus(), xxh3_64_intdigest(str(seed).encode())
    made = f"# {stamp:016x}\n{corpus[(start := stamp % len(corpus)) : start + size]}"
    while len(made) < size:
        made += corpus[: size - len(made)]
    return made[:size]
