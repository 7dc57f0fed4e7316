"""Compiles Stoker's C modules as a wheel is built. Without a compiler, the wheel lacks them. Model
nodes then take a little more CPU for each streamed token, and large forks take longer."""

import os
import shlex
import subprocess
import sys
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

MODULES = ["src/stoker/engines/_repeats"]
MODULES += ["src/stoker/workspace/_cloning"] * (sys.platform == "linux")


class Hook(BuildHookInterface):
    def initialize(self, version, build_data):
        built = [module for module in map(self._compile, MODULES) if module]
        build_data["artifacts"] += built
        if built and version != "editable":
            platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
            build_data |= {"pure_python": False, "tag": f"cp311-abi3-{platform}"}

    def _compile(self, stem):
        module = f"{stem}.abi3.so"
        fresh = Path(self.root, f"{module}.new")  # A running node may have the old one mapped.
        command = [*shlex.split(os.environ.get("CC", "cc")), "-O2", "-shared", "-fPIC", f"{stem}.c"]
        command += ["-I", sysconfig.get_path("include"), "-o", str(fresh)]
        command += ["-undefined", "dynamic_lookup"] * (sys.platform == "darwin")
        try:
            subprocess.run(command, cwd=self.root, check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            self.app.display_warning(f"Stoker is built without {module}: {error}")
            return None
        fresh.replace(Path(self.root, module))
        return module
