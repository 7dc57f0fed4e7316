"""Compile the stand-ins' cores with mypyc, to see what the interpreter costs them.

    pip install mypy setuptools
    python experiments/fast_standins/compile.py out/mypyc
    PYTHONPATH=out/mypyc python benchmarks/standins_cost.py gpu-peak --seconds 900

journal/fast-stand-ins.md has the figures.
"""

import shutil
import subprocess
import sys
from pathlib import Path

CORES = "segments", "blocks", "tiers", "core", "batched", "lane", "generation"
SUBCLASSED = (
    "from mypy_extensions import mypyc_attr\n@mypyc_attr(allow_interpreted_subclasses=True)\n"
)

out = Path(sys.argv[1])
shutil.copytree(Path(__file__).parents[2] / "src" / "stoker", out / "stoker")
folder = out / "stoker" / "standins"

# msgspec reads annotations that the compiler takes away, so its structs move out.
source = (folder / "generation.py").read_text()
source = source.replace("class Prompt:", f"{SUBCLASSED}class Prompt:")
structs = source[source.index("class Part(") : source.index("def name_blocks")]
(folder / "wire.py").write_text(f"from typing import Any\nfrom msgspec import Struct\n{structs}")
imports = "from stoker.standins.wire import Message as Message, Options as Options\n"
(folder / "generation.py").write_text(source.replace(structs, imports))

files = [f"stoker/standins/{name}.py" for name in CORES]
subprocess.run([sys.executable, "-m", "mypyc", *files], cwd=out, check=True)
