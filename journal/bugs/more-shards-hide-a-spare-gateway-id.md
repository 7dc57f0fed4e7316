# A restore into more shards hides a gateway session with a spare id

**Who found it.** A tester who tried the known limits.

**How it showed.** Five of six idempotency keys from 0.4.0 got a second, different reply.

**Cause.** That release chose a spare id by the count of shards, and the gateway looked only under the present count.

**Fix.** When another tenant has the id, the gateway tries the spare ids of every divisor of the count. This also mends clusters that have been restored already.

The session is still missed once the other tenant's has been deleted. Looking in every case would make each new gateway session depend on every cell. The restore cannot rename these sessions, since a spare id is a hash of the name.

**Cost.** Up to four reads for each divisor, only for an id that two tenants had under 0.4.0.

**Test.** `test_a_session_that_an_earlier_release_gave_a_spare_id_is_found` in `tests/gateway/test_tenants.py`.
