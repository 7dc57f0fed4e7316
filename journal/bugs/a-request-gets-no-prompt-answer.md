# A request gets no prompt answer

**Who found it.** A tester of tenants and clients.

**How it showed.** A bad chunk size got nothing for 30 s. A request behind `Upgrade: h2c` was never answered.

**Cause.** aiohttp queues its parser's error as the next request, and does not tell the body that is being read. It can also lose what follows a declined upgrade.

**Fix.** The error is passed to the unfinished body. A connection is closed after a request for an upgrade, so its client sends the rest again.

**Cost.** Clients that always offer an upgrade lose keep-alive.

**Test.** `test_a_connection_that_cannot_go_on_is_answered_and_closed` in `tests/api/test_exactness.py`.
