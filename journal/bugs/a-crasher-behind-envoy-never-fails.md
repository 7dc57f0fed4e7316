# A crasher behind Envoy never fails

**Who found it.** A tester of model servers.

**How it showed.** One request crashed two servers 38 times in 80 s.

**Cause.** A 503 never led to asking whether the server had died.

**Fix.** It does now.

**Cost.** Up to two pages after a 503.

**Test.** `test_a_503_after_which_the_server_is_down_counts_as_a_crash`.
