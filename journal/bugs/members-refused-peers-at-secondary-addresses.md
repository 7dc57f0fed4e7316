# With TLS, members refused peers whose addresses were secondary ones

**Who found it.** A tester of the operator's tools.

**How it showed.** The file named floating addresses, so connections left from each machine's primary one. `stoker check` passed, and the ledger never formed. No log said why.

**Cause.** etcd requires a peer's certificate to name the address that its connection comes from, and logs a refusal only as a warning.

**Fix.** The supervisor turns that one check off. A peer still needs a certificate from the cluster's authority, as it does on every other port. All machines share one certificate, so the check kept out nobody who could not write through the clients' port.

**Cost.** None.

**Test.** `test_members_take_peers_whose_connections_leave_from_another_address`.
