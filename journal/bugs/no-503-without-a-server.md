# Gateway requests got no 503 while there was no model server

**Found by** a tester of the gateway.

**How it showed.** A request with a key still waited after 130 s. So did one with no key, if its server was down and that server's node was alive.

**Cause.** Only calls with no key had the limit of 60 s, and a call counted as served while its server's node reported.

**Fix.** The server must be up too, and the host applies the limit to every gateway call. A failure is not stored under its key, so a retry makes a new call.

**Cost.** A host looks through its steps once in 5 s.

**Tests.** `test_a_keyed_request_ends_while_there_is_no_server`, `test_a_request_ends_while_its_servers_are_down_and_their_nodes_are_up`.
