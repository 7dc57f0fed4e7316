# The refusal of large headers looked like an outage

**Who found it.** A tester who checked a record of requests against the promises.

**How it showed.** With over 32 KiB of headers, Python's `http.client` raised `ConnectionResetError` while it read the reply, in 30 of 30 tries. A client that retries network errors would retry for ever.

**Cause.** The 431 is written by hand and had no `Content-Length`, so only the end of the connection ended its body. The host closes with input unread, which makes that end a reset. The old test read only the status line. No other reply of a host is written by hand.

**Fix.** The reply has its length. The tester's script now gets the 431 at 33 and 40 KiB, but still a reset at 64 KiB, where the client has not finished sending. That stays open, with a test in `tests/known/test_clients.py`. It needs the host to read and discard for a while, which a stranger could use to keep it busy, and that was not built.

**Test.** `test_endless_headers_are_refused` now also checks the length.
