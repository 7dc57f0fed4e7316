"""Mistakes that the file alone does not show, and that would otherwise look like a silent peer."""

import contextlib
import socket
import ssl

from stoker.cluster.configuration.validation import listeners
from stoker.config import ClusterConfig, TlsConfig, is_loopback
from stoker.errors import ConfigError
from stoker.net.tls import client_context, node_context, server_context


def check_machine(config: ClusterConfig, name: str, joins: bool = False) -> None:
    """Raise unless the others could reach `name` on this machine, and would trust it. A node that
    `joins` is at an address that its certificate need not name."""
    dialled = [each for each in listeners(config) if each.key != "http"]
    spread = len({each.host for each in dialled}) > 1
    for host in dict.fromkeys(each.host for each in dialled if each.owner == name):
        if config.tls:
            check_certificate(config.tls, None if joins else host)
        try:
            ip = str(socket.getaddrinfo(host, None)[0][4][0])
        except OSError as error:
            raise ConfigError(f"{name}: cannot look up {host}: {error.strerror}") from None
        if spread and is_loopback(ip) and not is_loopback(host):
            raise ConfigError(
                f"{name}: on this machine {host} is {ip}, which others cannot reach. "
                "Correct /etc/hosts, or use IP addresses"
            )


def check_certificate(tls: TlsConfig, host: str | None) -> None:
    """Shake hands with ourselves, in memory, as a peer that dials `host` would."""
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = (client_context if host else node_context)(tls).wrap_bio(
        down, up, server_hostname=host
    )
    server = server_context(tls).wrap_bio(up, down, server_side=True)
    try:
        for side in (client, server, client, server):
            with contextlib.suppress(ssl.SSLWantReadError):
                side.do_handshake()
    except ssl.SSLError as error:
        cause = getattr(error, "verify_message", None) or error.reason
        place = f" on {host}" if host else ""
        raise ConfigError(
            f"{tls.cert} would be refused{place}: {cause.rstrip('.')}. `stoker certs` renews it"
        ) from None
