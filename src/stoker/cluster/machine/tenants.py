"""Notices a token that is added to a folder's file, or revoked, while `up` or `dev` runs."""

from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from stoker.cluster.configuration.configfile import read_config
from stoker.cluster.data.usage import check_stays_closed
from stoker.config import ClusterConfig
from stoker.errors import ConfigError


class TenantWatch:
    def __init__(self, path: Path, config: ClusterConfig, say: Callable[[str], None]) -> None:
        self._path, self._say = path, say
        self._seen: tuple[int, int] | None = None
        self.config = config
        """That of the start, with the latest tenants."""

    def changed(self) -> bool:
        """A file that cannot be used changes nothing, and is complained of once."""
        try:
            stat = self._path.stat()
            before, self._seen = self._seen, (stat.st_mtime_ns, stat.st_size)
            if self._seen == before:
                return False
            edited = read_config(self._path, embedded=True)
            check_stays_closed(self.config.token_holders, edited)
        except FileNotFoundError:  # An editor may be replacing it.
            return False
        except ConfigError as error:
            self._say(f"The running cluster keeps its tenants, because {error}.")
            return False
        if edited.tenants == self.config.tenants:
            return False
        self._say(f"The tenants in {self._path} have changed, so the hosts are restarting.")
        self.config = replace(self.config, tenants=edited.tenants, allow_open=edited.allow_open)
        return True
