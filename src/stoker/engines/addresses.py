"""Where a server's API is, from the `url` that its operator gave."""

import re

from yarl import URL

from stoker.config import InstanceConfig
from stoker.errors import ConfigError

_API_VERSION = re.compile(r"/v\d+\w*(/|$)")


def locate(config: InstanceConfig) -> tuple[URL, tuple[str, ...]]:
    """The server's base, and the paths below it where its API may be, the likeliest first."""
    given = config.url.rstrip("/")
    api = given.removesuffix("/chat/completions")
    try:
        url = URL(api.removesuffix("/v1"))
        (url.raw_host or "").encode("idna")  # as the resolver will: no label is empty or too long
    except ValueError:
        url = URL()
    if url.scheme not in ("http", "https") or not url.host:
        raise ConfigError(f"{config.name}: url must be like http://HOST:PORT")
    if url.raw_user or url.raw_password or url.query_string:
        raise ConfigError(f"{config.name}: url takes no password or query; use api_key_env")
    if api.endswith("/v1"):
        return url, ("v1/",)
    if api != given:
        return url, ("",)
    return url, ("", "v1/") if _API_VERSION.search(url.raw_path) else ("v1/",)


def unlike_an_api(status: int) -> int:
    """Of paths that list no models, one that is busy or down is the likeliest to be the API's."""
    return 0 if status == 429 or status >= 500 else 1 if status == 401 else 2
