# One damaged value stopped every shard of a ledger with one member

**Who found it.** A tester of the fixes to cells.

**How it showed.** One byte of a log's value was flipped in the only member's file. Its host then served none of its shards, logged nothing, and showed no warning.

**Cause.** A takeover can set a damaged value aside, but only SQLite's ledger said which value that was. The client of etcd reported an unavailable member and went on to the next, which was the same one.

**Fix.** A read from a ledger's only member now names the damaged value, so only its session or its shard stops, with a warning. A move leaves such a shard where it is and names the value, and the other shards go.

Copying a placeholder would let the cell retire, but the move would then delete the only bytes from which the value might be repaired. So that stays open. With several members, a value that is damaged on all of them still stops the takeover that reads it.

**Cost.** A move reads a shard once more if it has anything unreadable.

**Test.** `test_a_lone_member_s_damaged_value_holds_up_no_other_shard` and `test_a_value_that_fails_its_checksum_holds_only_its_own_shard_and_is_named`.
