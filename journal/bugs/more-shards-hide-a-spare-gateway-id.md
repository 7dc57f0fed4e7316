# A restore into more shards hides a gateway session with a spare id

**Who found it.** A tester who tried the known limits.

**How it showed.** Five of six idempotency keys from 0.4.0 got a second, different reply.

**Cause.** That release chose a spare id by the count of shards, and the gateway looked only under the present count.

**Fix.** When another tenant has the id, the gateway tries the spare ids of every divisor of the count. This also mends clusters that have been restored already.

That still missed the session once the other tenant's had been deleted. Looking in every case would make each new gateway session depend on every cell, and the restore cannot rename these sessions, since a spare id is a hash of the name. So a restore into more shards now stores the old count, with the first eight digits of each id that could be a spare one. The gateway works out the old spare ids, and reads only those that are in that list.

**Cost.** Up to four reads for each divisor, only for an id that two tenants had under 0.4.0. Each ledger keeps 9 bytes, and each host about 100, for each hashed id in the backup.

**Test.** `test_a_session_that_an_earlier_release_gave_a_spare_id_is_found` and the next in `tests/gateway/test_tenants.py`, and `test_restores_into_more_shards_note_the_ids_that_may_be_spare_ones`.
