# With TLS, silent connections ended a host, and closed ones leaked

**Found by** a tester of the clients.

**How it showed.** 1,200 connections with no token said nothing, and a host with 1,024 files exited with "Too many open files". Separately, a host with a large heap kept about 275 KB for every TLS connection that had closed.

**Causes.** A connection was counted from `connection_made`, which with TLS comes after the handshake, so silent ones were neither limited nor evicted. The exit came from a chore that opens `/proc`, in the node's task group. The leak
was a cycle between our protocol and the TLS transport: large heaps are frozen, and a cycle of a few blocks never triggers a full collection, whatever it weighs.

**Fix.** Handshakes count against the room for connections. At that limit the oldest gives way once it has taken a second. Evicting at once would make a burst of honest clients cut each other off. The two chores that
read `/proc` survive an `OSError`. A closed connection lets go of its transport.

The first fix also evicted at 1,024 handshakes, to bound their memory. A tester opened 3,000 honest connections at once, and 731 were reset: in a burst, handshakes queue for the processor, so the oldest is always a second old. That cap is gone,
and handshakes are bounded only by the room for connections, up to 20,000.

**Cost.** At the limit, a client whose handshake takes over a second is disconnected. **Tests:** `tests/api/test_connections.py`.
