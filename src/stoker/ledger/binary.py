"""Finds the etcd program."""

import functools
import os
import re
import shutil
import subprocess
from pathlib import Path

from stoker.errors import ConfigError

_CHECKOUT_BIN = Path(__file__).parents[3] / ".tools" / "etcd" / "bin"

_HOW_TO_GET_IT = """\
A replicated ledger needs etcd, 3.4 or newer. Get it in one of these ways:
  apt install etcd-server                  (Debian, Ubuntu)
  conda install -c conda-forge etcd
  brew install etcd                        (macOS)
  make etcd                                (in a checkout of Stoker; installs nothing system-wide)
Then put it on PATH, or name it in STOKER_ETCD. `stoker dev` runs without it, on one replica."""


def find_etcd() -> str:
    """`STOKER_ETCD`, else the one on PATH, else the one that `make etcd` unpacked."""
    if named := os.environ.get("STOKER_ETCD"):
        if found := shutil.which(named):
            return found
        raise ConfigError(f"STOKER_ETCD is {named}, which is not a program. {_HOW_TO_GET_IT}")
    if found := shutil.which("etcd") or shutil.which("etcd", path=_CHECKOUT_BIN):
        return found
    raise ConfigError(f"etcd was not found. {_HOW_TO_GET_IT}")


@functools.cache
def etcd_version(program: str) -> tuple[int, int]:
    """Major and minor. Raises `ConfigError` for a program that is too old, or does not run."""
    env = {**os.environ, "ETCD_UNSUPPORTED_ARCH": "arm64"}
    said = subprocess.run([program, "--version"], capture_output=True, text=True, env=env).stdout
    found = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", said)
    if found is None or (version := (int(found[1]), int(found[2]))) < (3, 4):
        raise ConfigError(f"{program} is too old, or is not etcd. {_HOW_TO_GET_IT}")
    if version == (3, 5) and int(found[3]) < 3:
        raise ConfigError(f"{program} is etcd 3.5.{found[3]}, which can lose writes in a crash")
    return version
