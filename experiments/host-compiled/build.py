"""Copies the package, and compiles the modules on a step's way with Cython, as they are.

pip install cython setuptools
python experiments/host-compiled/build.py out/compiled host/core host/storage host/runtime.py
PYTHONPATH=out/compiled python benchmarks/host_cost.py scenarios/peak.toml --sessions 400

That benchmark is in release 0.3.0. journal/host-commits.md has the figures, and says why Stoker is
not built this way.
"""

import os
import shutil
import sys
from pathlib import Path

from Cython.Build import cythonize
from setuptools import setup

import stoker

JOBS = 4


def main(target, *parts):
    package = Path(target, "stoker")
    shutil.copytree(Path(stoker.__file__).parent, package)
    os.chdir(target)
    paths = [Path("stoker", part) for part in parts]
    found = [
        file for path in paths for file in (path.glob("[a-z]*.py") if path.is_dir() else [path])
    ]
    modules = cythonize(
        list(map(str, found)),
        nthreads=JOBS,
        compiler_directives={"language_level": 3, "annotation_typing": False},
    )
    setup(ext_modules=modules, script_args=["-q", "build_ext", "--inplace", f"-j{JOBS}"])


if __name__ == "__main__":
    main(*sys.argv[1:])
