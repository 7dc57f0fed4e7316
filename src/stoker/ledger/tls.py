"""TLS for connections to the ledger's members, which are made for as long as a process lives."""

import ssl
from contextlib import suppress
from pathlib import Path

from stoker.config import TlsConfig
from stoker.errors import ConfigError
from stoker.net.tls import client_context

_loaded: dict[tuple[str, ...], tuple[list[bytes], ssl.SSLContext]] = {}
"""Each context, with the files that it was made of. Making one takes far longer than reading them,
and a member that is away is dialled for every call."""


def member_context(tls: TlsConfig, *protocols: str) -> ssl.SSLContext:
    """Use the files as they last loaded, since a renewal replaces them one at a time."""
    key = tls.ca, tls.cert, tls.key, *protocols
    files = []
    with suppress(OSError):
        files = [Path(path).read_bytes() for path in (tls.ca, tls.cert, tls.key)]
    if files and key in _loaded and _loaded[key][0] == files:
        return _loaded[key][1]
    try:
        context = client_context(tls)
    except ConfigError:
        if key not in _loaded:
            raise
        return _loaded[key][1]
    context.minimum_version = ssl.TLSVersion.TLSv1_2  # The newest that etcd 3.4 speaks.
    if protocols:
        context.set_alpn_protocols(protocols)
    _loaded[key] = files, context
    return context
