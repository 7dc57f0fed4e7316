# Reading a server's version used up a private call's timeout

**Found by** a tester of the model adapters.

**How it showed.** With `timeout=3`, a reply of 2 s failed on a mock SGLang whose `/server_info` took 2 s.

**Cause.** The timer started before the check that precedes each private request.

**Fix.** The timer starts when the request is written. The check has limits of its own.

**Test.** `test_a_slow_version_page_takes_none_of_the_timeout`.

**Cost.** A private call's attempt can outlast its `timeout` by the time of that check.
