"""Mutual TLS: both ends must show a certificate signed by the cluster's own authority."""

import asyncio
import ssl
from typing import Any

from stoker.config import TlsConfig
from stoker.errors import ConfigError


def server_context(tls: TlsConfig) -> ssl.SSLContext:
    return _context(ssl.PROTOCOL_TLS_SERVER, tls)


def client_context(tls: TlsConfig) -> ssl.SSLContext:
    """Also checks that the server's certificate names the host that was dialled."""
    return _context(ssl.PROTOCOL_TLS_CLIENT, tls)


def node_context(tls: TlsConfig) -> ssl.SSLContext:
    """For dialling another node, which may have joined at an address that no certificate names.
    Every holder of a certificate has the same rights, so a name would prove nothing more."""
    context = client_context(tls)
    context.check_hostname = False
    return context


def ignore_abandoned_handshakes(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """A loop's exception handler. If a connect is cancelled just as its handshake ends, uvloop
    closes the socket, then writes the handshake's last bytes to it, and reports that as fatal."""
    is_tls = context["message"] == "Fatal error on SSL protocol"
    if not (is_tls and str(context.get("exception")).endswith("the handler is closed")):
        loop.default_exception_handler(context)


def _context(side: int, tls: TlsConfig) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_verify_locations(tls.ca)
        context.load_cert_chain(tls.cert, tls.key)
    except OSError as error:
        files = f"ca = {tls.ca}, cert = {tls.cert}, key = {tls.key}"
        raise ConfigError(f"cannot load the TLS files ({files}): {error}") from None
    return context
