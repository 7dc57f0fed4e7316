# A paused tenant's steps ran again after their shard moved

**Found by** a tester of the record of requests.

**How it showed.** Tools were running when their tenant was paused for space, and a host was drained. After the pause, those tools ran a second time.

**Cause.** The new owner put each replayed call among the paused ones, without looking at what the controllers had said they held. A step
that no call had adopted by the end of the replay was taken for a stray, and dropped.

**Fix.** A call whose step an earlier owner sent is adopted in spite of the pause, as it already was in spite of a full pool.

**Test.** `test_a_paused_session_s_steps_survive_a_takeover` in `tests/host/test_bad_moments.py`.

**Cost.** None.
