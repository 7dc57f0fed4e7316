"""Which sessions' prompts are kept apart from other tenants' in the engines' caches."""

import hashlib
from collections.abc import Mapping
from functools import lru_cache

from stoker.config import DEFAULT_TENANT, TenantConfig


class Salts:
    """A tenant that shares a cache could time its guesses at another's prompts."""

    def __init__(self, tenants: Mapping[str, TenantConfig]) -> None:
        self._tenants = tenants

    def of(self, tenant: str, was_private: bool = False) -> tuple[str, bool]:
        """The salt, or nothing, and whether an engine without salts may serve the prompt anyway.

        `was_private` holds for a tenant that this host's file has lost, or has yet to get.
        """
        known = self._tenants.get(tenant)
        secret = known.token_sha256 if known else ""
        if was_private if known is None else known.private_cache:
            return _salt(tenant, secret), False
        # A tenant that is not listed is one more, but sessions that began before the cluster had
        # tokens are its owner's, who now has the first.
        if len(self._tenants) + (known is None and tenant != DEFAULT_TENANT) > 1:
            return _salt(tenant, secret), True
        return "", False


@lru_cache(maxsize=1 << 14)
def _salt(tenant: str, secret: str) -> str:
    return hashlib.sha256(f"cache/{tenant}/{secret}".encode()).hexdigest()
