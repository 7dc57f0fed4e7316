# A listed context ends every node

**Who found it.** A tester of model servers.

**How it showed.** An added server listed `max_model_len` as 1e30. Each instance node that took the server over ended, with its sandboxes, and did so again at restart.

**Cause.** The number went unchecked into the node's membership entry, whose encoding has 64 bits. Enrolment runs outside the guard round a server's driver.

**Fix.** Every size that a server states passes through `plausible`, and is unknown unless it is between 0 and 2**31. The driver also encodes a description before it hands it on, so any other such value costs only that server. An operator's numbers are bounded too.

**Cost.** One small encoding for each probe.

**Test.** `test_a_size_that_no_server_has_is_unknown`.
