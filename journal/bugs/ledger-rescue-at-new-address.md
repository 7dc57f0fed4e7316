# After a rescue at a new address, Stoker's own advice removed the only voter

**Found by** a tester of the ledger.

**How it showed.** The last good disk was moved and started with `force-start --alone`. The empty members said to run `stoker ledger replace`, which removed the survivor for good.

**Cause.** `--force-new-cluster` keeps the old peer address, so the survivor looked like a stranger. Nothing kept `replace` from removing the last voter.

**Fix.** A sole member moves its seat to its own address before it serves. `replace` now needs a majority without the member that it removes.

**Cost.** None. **Test:** `test_a_disk_rescued_at_a_new_address_is_joined_by_the_others`.
