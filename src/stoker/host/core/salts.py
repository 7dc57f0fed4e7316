"""Which sessions' prompts are kept apart from other tenants' in the engines' caches."""

import hashlib
from collections.abc import Collection

from stoker.config import ClusterConfig


class Salts:
    def __init__(self, config: ClusterConfig, raw_versions: Collection[str]) -> None:
        """In sessions of `raw_versions` a client writes the whole prompt and sees the engine's
        counts, so it could test guesses at another tenant's prompts."""
        self._tenants = config.tenants
        self._raw_versions = raw_versions if len(config.tenants) > 1 else ()
        self._salts = {name: _salt(name, t.token_sha256) for name, t in config.tenants.items()}

    def of(self, tenant: str, version: str) -> tuple[str, bool]:
        """The salt, or nothing, and whether an engine without salts may serve the prompt anyway."""
        known = self._tenants.get(tenant)
        if known is not None and known.private_cache:
            return self._salts[tenant], False
        if version in self._raw_versions:
            return self._salts.get(tenant) or _salt(tenant, ""), True
        return "", False


def _salt(tenant: str, secret: str) -> str:
    return hashlib.sha256(f"cache/{tenant}/{secret}".encode()).hexdigest()
