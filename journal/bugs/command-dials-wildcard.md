# Commands dialled 0.0.0.0

**Found by** a tester of the client.

**How it showed.** With `http = "0.0.0.0:7420"`, a command on another machine said that no host answered. With a cluster on that machine's own port, it would have acted on the wrong one.

**Cause.** It took the address that a host listens on for one to dial.

**Fix.** A wildcard is replaced by the machine of the node's `address`.

**Cost.** None. **Test:** `test_a_host_on_every_interface_is_dialled_at_its_address`.
