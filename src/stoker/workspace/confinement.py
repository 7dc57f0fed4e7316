"""What a workspace's commands may see and use, and the bubblewrap command line that says so."""

import os
import shutil
import sys
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from math import inf
from pathlib import Path

from stoker.errors import ConfigError
from stoker.limits import MIB
from stoker.workspace import images
from stoker.workspace.firewall import ports_by_host

TEXT_BYTES_MAX = 2 * MIB
"""The limit on output, or on a file that is read. JSON six times as long still fits."""
WAYS_OUT = (
    "Install bubblewrap on each sandbox's machine, as with `apt install bubblewrap`, and allow "
    "user namespaces there (docs/workspaces.md). To run commands unconfined instead, give the "
    "class `confinement = stoker.Confinement(bubblewrap=False)`"
)

_ROOT = "/workspace"
_PROGRAMS = Path(__file__).parent
_SYSTEM = "usr bin sbin lib lib32 lib64"
_SETTINGS = (
    "alternatives ld.so.cache ld.so.conf ld.so.conf.d ssl/certs ssl/openssl.cnf ca-certificates "
    "pki/tls/certs pki/ca-trust passwd group nsswitch.conf hosts resolv.conf protocols services "
    "localtime os-release mime.types fonts"
)
"""The parts of /etc that programs need. The rest may hold secrets."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Confinement:
    """The limits on a `Workspace`'s commands."""

    network: bool = False
    """Reach all that the machine can. The workspace still has its own loopback and ports."""
    hosts: Sequence[str] = ()
    """In place of `network`: reach only these, over TCP. With no port, one has 80 and 443."""
    image: str | Path | None = None
    """A folder to show as the root, read-only, in place of the machine's programs and settings."""
    readable: Sequence[str | Path] = ()
    """Further files and folders to show, read-only and at their own paths."""
    env: Mapping[str, str] = field(default_factory=dict)
    timeout_s: float = 600.0
    """The limit for one command. A call may ask for less."""
    output_bytes: int = 32_000
    """Of longer output, the start and the end are kept."""
    memory_bytes: int = 4096 * MIB
    """The limit for all the workspace's processes and temporary files together."""
    processes: int = 1024
    """Each thread counts as one."""
    bubblewrap: bool = True
    """False: commands can use all the files, processes and network that the node can."""

    def __post_init__(self) -> None:
        for name in ("timeout_s", "output_bytes", "memory_bytes", "processes"):
            value, kinds = getattr(self, name), int | float if name == "timeout_s" else int
            if not isinstance(value, kinds) or not 0 < value < inf:
                raise ConfigError(f"`{name}` must be a whole number above 0, not {value!r}")
        if self.output_bytes > TEXT_BYTES_MAX:
            raise ConfigError(f"`output_bytes` can be at most {TEXT_BYTES_MAX:,}")
        paths = self.readable
        if not isinstance(paths, list | tuple) or not all(map(os.path.isabs, paths)):
            raise ConfigError(f"`readable` must be a list of absolute paths, not {paths!r}")
        if ports_by_host(self.hosts) and self.network:
            raise ConfigError("give `hosts` or `network=True`, which allows every host, not both")
        image = self.image
        if image is not None and not (isinstance(image, str | Path) and os.path.isabs(image)):
            raise ConfigError(f"`image` must be the absolute path of a folder, not {image!r}")
        if (self.hosts or image) and not self.bubblewrap:
            raise ConfigError("`hosts` and `image` need bubblewrap")

    def python_command(self, program: str, *options: str) -> list[str]:
        """Runs one of this package's programs in the confinement. It is imported, since only
        then is its cached bytecode used."""
        python, folder = images.python() if self.image else ([sys.executable], str(_PROGRAMS))
        code = f"import sys; sys.path.append({folder!r}); import {program}; {program}.main()"
        return [*python, "-ISB", *options, "-c", code]

    def environment(self) -> dict[str, str]:
        own = f"{Path(sys.executable).parent}:/usr/local/bin:/usr/bin:/bin"
        path = images.PATH if self.image else own
        home = "/tmp" if self.bubblewrap else str(Path.home())
        plain = {"LANG": "C.UTF-8", "TERM": "dumb", "PYTHONUNBUFFERED": "1"}
        return {"PATH": path, "HOME": home, **plain, **self.env}

    def command_line(self, directory: Path, files: Mapping[str, int | str]) -> list[str]:
        """Starts `init_main` in `directory`. Each of `files` shows a descriptor or a path."""
        init = self.python_command("init_main")
        if not self.bubblewrap:
            return [*init, str(directory)]
        if (program := shutil.which("bwrap")) is None:
            raise ConfigError(f"commands cannot be confined, since there is no `bwrap`. {WAYS_OUT}")
        words = [program, "--unshare-all", "--unshare-user"]
        words += "--cap-drop", "ALL", "--new-session", "--die-with-parent", "--as-pid-1"
        words += "--proc", "/proc", "--remount-ro", "/proc", "--dev", "/dev"
        for scratch in ("/tmp", "/dev/shm"):
            words += "--size", str(self.memory_bytes), "--tmpfs", scratch
        shown = [*map(str, self.readable)]
        if self.image:
            words += images.mounts(str(self.image), files)
        else:
            python = os.path.realpath(sys.base_prefix), sys.base_prefix, sys.prefix
            shown[:0] = *python, str(_PROGRAMS.parent)
            for link in _links_to(sys.executable):
                words += "--symlink", os.path.realpath(link), link
            for name in (*_SYSTEM.split(), *(f"etc/{each}" for each in _SETTINGS.split())):
                words += "--ro-bind-try", f"/{name}", f"/{name}"
        for path in dict.fromkeys(shown):
            words += "--ro-bind", path, path
        for path, source in files.items():
            how = ["--ro-bind"] if type(source) is str else ["--perms", "0644", "--ro-bind-data"]
            words += *how, str(source), path
        words += "--bind", str(directory), _ROOT, "--chdir", "/"
        return [*words, "--remount-ro", "/dev", "--remount-ro", "/", *init, _ROOT]


def _links_to(program: str) -> Iterator[str]:
    """The other names on the way from this one to a program, such as `~/.local/bin/python3`."""
    while os.path.islink(program):
        program = os.path.normpath(os.path.join(os.path.dirname(program), os.readlink(program)))
        if program != os.path.realpath(program):
            yield program
