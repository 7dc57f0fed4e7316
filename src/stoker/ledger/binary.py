"""Finds the etcd program, and knows which of its versions are safe."""

import os
import re
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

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


class Version(NamedTuple):
    major: int
    minor: int
    patch: int

    @classmethod
    def parse(cls, text: str) -> "Version":
        """The first one in the text, or 0.0.0."""
        found = re.search(r"(\d+)\.(\d+)\.(\d+)", text)
        return cls(*map(int, found.groups())) if found else cls(0, 0, 0)

    @property
    def series(self) -> tuple[int, int]:
        return self.major, self.minor

    @property
    def defragments_safely(self) -> bool:
        """While it runs. An earlier one puts its old file in the place of a copy that the leader
        sent meanwhile."""
        return self >= (3, 6, 5) or (3, 5, 23) <= self < (3, 6)

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"


_UPGRADE_FROM = {
    # Earlier ones leave promotions out of the copy of the membership that 3.6 reads.
    (3, 6): Version(3, 5, 26),
    (3, 7): Version(3, 6, 11),
}
"""The oldest release from which a disk may move up to each series, from etcd's upgrade guides."""


def etcd_version(program: str) -> Version:
    """Raises `ConfigError` for a program that is unsafe, or does not run. It is asked each time,
    since a package manager may replace it at any moment."""
    version = Version.parse(_ask_version([program]).stdout.partition("etcd Version:")[2])
    if version.series < (3, 4):
        raise ConfigError(f"{program} is too old, or is not etcd. {_HOW_TO_GET_IT}")
    if version.series == (3, 5) and version.patch < 7:
        flaw = "can lose writes in a crash" if version.patch < 3 else "crashes if a read times out"
        raise ConfigError(f"{program} is etcd {version}, which {flaw}. Use 3.5.7 or later")
    return version


def check_flags(command: Sequence[str]) -> None:
    """Raise unless etcd knows every flag of this command."""
    if (answer := _ask_version(command)).returncode:
        complaint = answer.stderr.partition("\n")[0]
        raise ConfigError(f"{command[0]} does not take Stoker's settings: {complaint}")


def check_upgrade(disk: Path, last: Version, version: Version) -> None:
    """Raise unless this version can open a disk that `last` served from."""
    if version.series < last.series:
        rule = "etcd cannot go back to an earlier minor version"
    elif version.series > (last.major, last.minor + 1):
        rule = "etcd cannot skip a minor version"
    elif version.series > last.series and last < (least := _UPGRADE_FROM.get(version.series, last)):
        earlier, later = (f"{each.major}.{each.minor}" for each in (least, version))
        rule = f"Every member must run {least} or a later {earlier} before {later}"
    else:
        return
    raise ConfigError(
        f"etcd {last} wrote {disk}, and this is etcd {version}. {rule}. The disk is untouched: "
        f"name etcd {last} in STOKER_ETCD. A backup restores to any version"
    )


def _ask_version(command: Sequence[str]) -> subprocess.CompletedProcess[str]:
    """etcd reads its flags, and then only prints its version."""
    env = {**os.environ, "ETCD_UNSUPPORTED_ARCH": "arm64"}
    return subprocess.run([*command, "--version"], capture_output=True, text=True, env=env)
