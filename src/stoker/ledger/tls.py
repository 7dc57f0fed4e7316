"""TLS for connections to the ledger's members, which are made for as long as a process lives."""

import ssl

from stoker.config import TlsConfig
from stoker.errors import ConfigError
from stoker.net.tls import client_context

_loaded: dict[tuple[str, ...], ssl.SSLContext] = {}


def member_context(tls: TlsConfig, *protocols: str) -> ssl.SSLContext:
    """Use the files as they last loaded, since a renewal replaces them one at a time."""
    key = tls.ca, tls.cert, tls.key, *protocols
    try:
        context = client_context(tls)
    except ConfigError:
        if key not in _loaded:
            raise
        return _loaded[key]
    context.minimum_version = ssl.TLSVersion.TLSv1_2  # The newest that etcd 3.4 speaks.
    if protocols:
        context.set_alpn_protocols(protocols)
    _loaded[key] = context
    return context
