# A cell that had lost its model servers kept its gateway requests

**Found by** a tester of the gateway.

**How it showed.** Requests got 503 after 63 s from a host whose own cell's server was idle.

**Cause.** A host made a call itself only if the other cell did not answer.

**Fix.** It does so too if that cell found no server, and then passes the cell over for that pool for five minutes.

**What is left.** The requests that find this out wait for a minute. A host whose own cell has no server still fails its cell's share with 503.

**Test.** `test_no_request_fails_in_a_cell_that_has_lost_its_servers`.
