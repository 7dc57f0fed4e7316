# A mistyped server's address ended every sandbox

**Who found it.** Two testers, of model servers and of tenants.

**How it showed.** After `stoker server add` with the host `gpu-7..localhost`, the node that carried the server exited. The server was moved on, and ended the next.

**Cause.** The resolver raises `UnicodeError` for an empty or overlong label, and the probe caught only `OSError`. Any error in a server's driver ended its node.

**Fix.** Such an address is refused. An error in a driver takes down only its server, whose calls are sent again, and a new driver starts after two seconds.

**Cost.** None was measured.

**Test.** `tests/engines/test_host_names.py`, and the driver that raises in `tests/control/test_nodes.py`.
