# A name's second address was never tried

**How it showed.** A model server's name had two addresses, and the first dropped packets, as a broken IPv6 route does. The server was never reached.

**Cause.** All the addresses shared one timeout, and were tried one after the other from the first. The clients of etcd and of the blob store left that to the event loop, which does the same. Connections between nodes already gave each address half a second.

**Fix.** `HostName.connect` starts the next address after 0.25 s, or as soon as one fails, and keeps the first connection that is made (RFC 8305). The winner goes first next time, so only one connection pays the wait. All three clients use it. uvloop lacks asyncio's `happy_eyeballs_delay`, and racing only the TCP handshake would stick to an address that accepts and then never finishes TLS, so the race covers the caller's whole way of connecting.

**Test.** `tests/net/test_names.py`.
