"""Compile the simulator's hot packages, unchanged, to see what the interpreter itself costs.

    pip install cython setuptools
    python experiments/compiled_sim/build.py cython out/cython     # or: mypyc out/mypyc
    PYTHONPATH=out/cython python -m stoker bench gpu-peak --sim --scale 0.04 --out out/run

journal/compiled-simulator.md has the figures, and why the product is not built this way.
"""

import io
import os
import re
import shutil
import sys
from contextlib import redirect_stdout
from pathlib import Path

from setuptools import setup

SOURCE = Path(__file__).parents[2] / "src" / "stoker"
HOT = ["policy", "host/core", "host/storage", "control"]
# msgspec reads annotations that a compiler takes away. mypyc breaks a generic dataclass, and
# enforces a cast.
REFLECTED = re.compile(r"\bStruct\b|@dataclass.*\nclass \w+\(Generic|\bcast\(")


def modules():
    paths = [path for package in HOT for path in sorted(Path("stoker", package).rglob("*.py"))]
    return [str(p) for p in paths if p.stem != "__init__" and not REFLECTED.search(p.read_text())]


def with_mypyc(files):
    """It covers only part of Python, so the files that it refuses stay interpreted."""
    from mypyc.build import mypycify

    for path in map(Path, files):
        # A native class has slots already, and fails to load if a dataclass asks for them again.
        text = re.sub(r"\bslots=True(, )?", "", path.read_text())
        # A tuple of fixed length is unboxed, and so loses the identity that `KeyedHeap` tests.
        path.write_text(text.replace("tuple[float, int, Item]", "tuple[Any, ...]"))
    queues = Path("stoker/policy/queues.py")
    text = queues.read_text().replace("import Generic", "import Any, Generic")
    boxed_once = r"entry: Any = \1\n        self._live[item] = entry"
    queues.write_text(re.sub(r"entry = self._live\[item\] = (.*)", boxed_once, text))
    # Files that stay interpreted subclass these two.
    interface = Path("stoker/policy/interface.py")
    opened = r"@mypyc_attr(allow_interpreted_subclasses=True)\n\g<0>"
    text = re.sub(r"@dataclass.*\nclass (StepInfo|Job):", opened, interface.read_text())
    imports = "from mypy_extensions import mypyc_attr\nfrom random import"
    interface.write_text(text.replace("from random import", imports))
    while True:
        said = io.StringIO()
        try:
            with redirect_stdout(said):
                return mypycify(files, opt_level="2", debug_level="0", separate=True)
        except SystemExit:
            refused = set(re.findall(r"^(\S+):\d+: \w*[eE]rror", said.getvalue(), re.MULTILINE))
            assert refused & set(files), said.getvalue()
            print("left interpreted:", *sorted(refused))
            files = [file for file in files if file not in refused]


def main(compiler, folder):
    shutil.copytree(SOURCE, Path(folder, "stoker"), dirs_exist_ok=True)
    os.chdir(folder)
    jobs = len(os.sched_getaffinity(0))
    if compiler == "cython":
        from Cython.Build import cythonize

        directives = {"annotation_typing": False, "language_level": 3}
        built = cythonize(modules(), compiler_directives=directives, nthreads=jobs)
    else:
        built = with_mypyc(modules())
    setup(packages=[], ext_modules=built, script_args=["build_ext", "--inplace", f"-j{jobs}"])


if __name__ == "__main__":
    main(*sys.argv[1:])
