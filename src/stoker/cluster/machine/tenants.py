"""Notices a token that is added to a folder's file, or revoked, while `up` or `dev` runs."""

import re
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from stoker.cluster.configuration.configfile import read_config
from stoker.cluster.configuration.inputs import read_limited
from stoker.cluster.data.served_with import check_stays_closed
from stoker.cluster.nodes.release import check_same_release
from stoker.config import ClusterConfig
from stoker.errors import ConfigError
from stoker.sandbox.tenancy import check_tenants_may_share_import


class TenantWatch:
    def __init__(self, path: Path, config: ClusterConfig, say: Callable[[str], None]) -> None:
        self._path, self._say = path, say
        self._seen: bytes | None = None
        self.config = config
        """The configuration as it was at the start, with the latest tenants."""
        self.serving = True
        """False while a token has been revoked in a file that no node can start with."""

    def changed(self) -> bool:
        """Whether every node must stop now, and start again if `serving`."""
        try:
            before, self._seen = self._seen, read_limited(self._path)
        except (OSError, ConfigError):  # An editor may be replacing it.
            return False
        if self._seen == before:
            return False
        try:
            edited = read_config(self._path, embedded=True)
            check_stays_closed(self.config.token_holders, edited)
            if not self.serving or edited.tenants != self.config.tenants:
                check_same_release(self._path.parent)
            if len(edited.tenants) > 1 >= len(self.config.tenants):
                check_tenants_may_share_import(self.config)
        except ConfigError as error:
            return self._on_unusable(self._seen, error)
        if self.serving and edited.tenants == self.config.tenants:
            return False
        self._say(f"The tenants in {self._path} have changed, so the nodes are restarting.")
        self.config = replace(self.config, tenants=edited.tenants, allow_open=edited.allow_open)
        self.serving = True
        return True

    def _on_unusable(self, text: bytes, error: ConfigError) -> bool:
        """A token that has left the file must stop working, whatever else is wrong with it."""
        if not self.serving:
            self._say(f"The nodes stay stopped, because {error}.")
            return False
        digests = (each.token_sha256.encode() for each in self.config.token_holders.values())
        live = re.sub(rb"#.*", b"", text)
        self.serving = all(digest in live for digest in digests)
        if self.serving:
            self._say(f"The running cluster keeps its tenants, because {error}.")
        else:
            self._say(f"A token is revoked. The nodes stop until the file is fixed: {error}.")
        return not self.serving
