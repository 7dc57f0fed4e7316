# A keyed retry with its options in another order got 422

**Found by** a tester of the gateway.

**How it showed.** The same request, with `temperature` and `max_tokens` swapped, was taken for another.

**Cause.** A fingerprint has a second half for the keys that release 0.3.0 stored. It depends on order, and both halves were compared.

**Fix.** Under rules 3 only the first half is compared, unless the stored key has no other.

**Test.** `test_a_keyed_retry_may_have_its_options_in_another_order`.

**Cost.** None. A gateway session under rules 2 keeps the fault until its agent restarts, since it must replay as it ran.
