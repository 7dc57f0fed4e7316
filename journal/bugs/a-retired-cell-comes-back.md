# A retired cell came back, and could lose its last bills

**Found by** the promise check.

**How it showed.** After `stoker cell retire` had succeeded and the cell was wiped, usage and every change to a tenant got 503 for good. Separately, in a forced race, 9 of 30 retirements lost the cell's last usage.

**Cause.** The removal was a tombstone on the cell's card, and the later write wins. A host that had not heard of it wrote a new card. For usage, the command added the bills up once, and gave way in silence to a host that was doing the same.

**Fix.** Being retired is an entry of its own, which only `stoker cell add` clears. The command repeats the hand-over until it sees no bill, and after that no total.

**A third fault.** Shards could enter a cell after its retirement had returned, and be wiped with it. A host's batch kept the plan that it began with, and the command allowed 3 s for that. A host now writes an intent before it seals, guarded by the plan, and the command waits for every live intent. Reading the plan again would have left a gap for a paused host. Guarding the seal itself would have changed the group commit.

**Tests.** In `tests/cells/test_growing.py`: `test_a_retired_cell_stays_out_whatever_card_it_writes_until_it_is_added`, `test_no_shard_enters_a_cell_once_its_retirement_has_returned` and `test_a_retiring_cell_hands_over_the_bills_that_its_host_is_adding_up`.
