# A ledger outage counted toward retention, and results were deleted as it healed

**Found by** a tester of the operator's tools.

**How it showed.** With `retention_s = 90`, two of three members were down for 155 s while a host ran and answered 503. When they came back, every result was deleted and some chats were closed, after 66 s in which a client could have asked.

**Cause.** "Uptime" was the time for which a host had run, whether or not it could serve. The tests of downtime all stopped the hosts.

**Fix.** A shard ages only while its host reaches the ledger. **Cost:** none. **Test:** `test_time_without_a_ledger_expires_nothing` in `tests/host/test_lifetimes.py`.
