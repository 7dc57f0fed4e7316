"""Whether this machine can listen at an address."""

import socket

from stoker.config import split_address
from stoker.errors import ConfigError


def check_free(owner: str, address: str) -> None:
    try:
        family, _, _, _, where = socket.getaddrinfo(*split_address(address))[0]
        socket.create_server(where, family=family).close()
    except OSError as error:
        raise ConfigError(f"{owner} cannot listen on {address}: {error.strerror}") from None
