# A late copy of a request undoes an operator's later change

**Who found it.** A tester of clients.

**How it showed.** A proxy held the first try of `issue_token` for 5 s, and the client succeeded at another host. The token was then revoked. The first try arrived, and the token worked again. Drains and added servers had the same gap.

**Cause.** A host refused a late copy only if it saw that the sender had left, which a proxy can hide.

**Fix.** The client gives each such request an id. The settings keep the last 16 for each tenant, server and drain, and a copy whose id is there changes nothing. A version that the client reads first was rejected by argument: it costs a round trip, and fails operators who change one tenant at once.

**Cost.** Up to 160 bytes of settings for each subject, and one more write for a drain. A request that never succeeded can still land late, as its error says.

**Test.** `tests/host/test_late_operations.py`.
