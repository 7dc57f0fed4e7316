"""Which sessions' prompts are kept apart from other tenants' in the engines' caches."""

import hashlib

from stoker.config import ClusterConfig


class Salts:
    """A tenant that shares a cache could time its guesses at another's prompts."""

    def __init__(self, config: ClusterConfig) -> None:
        self._tenants = config.tenants
        self._salts = {name: _salt(name, t.token_sha256) for name, t in config.tenants.items()}

    def of(self, tenant: str, was_private: bool = False) -> tuple[str, bool]:
        """The salt, or nothing, and whether an engine without salts may serve the prompt anyway.

        `was_private` holds for a tenant that this host's file has lost, or has yet to get.
        """
        known = self._tenants.get(tenant)
        if was_private if known is None else known.private_cache:
            return self._salts.get(tenant) or _salt(tenant, ""), False
        if len(self._tenants) + (known is None) > 1:  # A tenant that is not listed is one more.
            return self._salts.get(tenant) or _salt(tenant, ""), True
        return "", False


def _salt(tenant: str, secret: str) -> str:
    return hashlib.sha256(f"cache/{tenant}/{secret}".encode()).hexdigest()
