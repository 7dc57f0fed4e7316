# A draining server keeps its hung calls

**Who found it.** A tester of model servers.

**How it showed.** They stayed for 306 s beside an idle server.

**Cause.** A draining instance had no peers.

**Fix.** It has peers for copies, and they send it their loads.

**Cost.** None.

**Test.** `test_a_call_that_hangs_on_a_draining_server_goes_elsewhere`.
