# A long step got no slot while only kept slots came free

**Found by** a tester of overload.

**How it showed.** One tenant ran six builds and a stream of short calls on 8 slots. Another tenant's 3 s test did not start until a build ended.

**Cause.** `next_job` looked at long jobs only while a slot that is not kept was free. So the two kept slots served the tenant that already held the other six, and no bound on a wait was ever reached.

**Fix.** When no long job has started for 5 s and some tenant holds over a quarter of the slots, a tenant that holds under a quarter may borrow a kept slot. At most half are lent. The next slot that comes free repays the loan.

**Tests.** In `tests/policy/test_slots.py`: `test_a_tenant_with_no_slot_gets_one_beside_anothers_builds_and_short_calls` and `test_long_calls_that_borrow_kept_slots_leave_half_of_them_to_short_ones`.

**Considered and left.** Lending to any long job would let the large tenant's next build take the loan first. Holdings count short and long jobs together, since a build that is new looks short.

**Cost.** Short steps have half their kept slots while a loan lasts. A sandbox of under 8 slots keeps one and lends none, so there a long step still waits for another to end.
