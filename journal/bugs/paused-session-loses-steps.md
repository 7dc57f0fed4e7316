# A paused tenant's steps ran again after their shard moved

**Found by** a tester of the record of requests.

**How it showed.** Tools were running when their tenant was paused for space, and a host was drained. After the pause, those tools ran a second time.

**Cause.** The new owner put each replayed call among the paused ones, without looking at what the controllers had said they held. A step
that no call had adopted by the end of the replay was taken for a stray, and dropped.

**Fix.** A call whose step an earlier owner sent is adopted in spite of the pause, as it already was in spite of a full pool.

**Test.** `test_a_paused_session_s_steps_survive_a_takeover` in `tests/host/test_bad_moments.py`.

**Cost.** None.

## The first fix shut the door on other tenants

Adopted steps were shown to the policy, so 24 paused turns that could never end held every place on a small fleet, and another tenant was refused. `test_a_tenant_that_fills_its_share_stops_only_itself` caught it, and
was not among the tests that had been run with the fix. An adopted step now stays in the table, where it keeps its claim, but the policy hears of it only when its tenant can store again.
