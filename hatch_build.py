"""Compiles Stoker's one C module as a wheel is built. Without a compiler, the wheel lacks it, and
model nodes take a little more CPU for each streamed token."""

import os
import shlex
import subprocess
import sys
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

SOURCE = "src/stoker/engines/_repeats.c"
MODULE = "src/stoker/engines/_repeats.abi3.so"


class Hook(BuildHookInterface):
    def initialize(self, version, build_data):
        fresh = Path(self.root, f"{MODULE}.new")  # A running node may have the old one mapped.
        command = [*shlex.split(os.environ.get("CC", "cc")), "-O2", "-shared", "-fPIC", SOURCE]
        command += ["-I", sysconfig.get_path("include"), "-o", str(fresh)]
        command += ["-undefined", "dynamic_lookup"] * (sys.platform == "darwin")
        try:
            subprocess.run(command, cwd=self.root, check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            self.app.display_warning(f"Stoker is built without its C module: {error}")
            return
        fresh.replace(Path(self.root, MODULE))
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data["artifacts"].append(MODULE)
        if version != "editable":
            build_data |= {"pure_python": False, "tag": f"cp311-abi3-{platform}"}
