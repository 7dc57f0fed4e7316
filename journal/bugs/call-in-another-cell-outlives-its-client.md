# A call in another cell outlived its client

**Who found it.** A tester of the gateway.

**How it showed.** It ran to its end and was billed after its client or the client's host had gone.

**Cause.** Only a chase ended it. The asker forgot the peer before sending one, or was dead.

**Fix.** The asker sends a last chase, and 10 s of silence ends an asker's calls.

**Cost.** A host that is paused for longer makes its calls again.

**Test.** `test_a_request_ends_once_its_asker_has_left_or_died` in tests/host/test_forwarding.py.
