# One damaged value stopped every shard of a ledger with one member

**Who found it.** A tester of the fixes to cells.

**How it showed.** One byte of a log's value was flipped in the only member's file. Its host then served none of its shards, logged nothing, and showed no warning.

**Cause.** A takeover can set a damaged value aside, but only SQLite's ledger said which value that was. The client of etcd reported an unavailable member and went on to the next, which was the same one.

**Fix.** A read from a ledger's only member now names the damaged value, so only its session or its shard stops, with a warning.

That left three bugs open for a while. Such a value kept its cell from retiring, since a move would have deleted the only bytes from which it might be repaired. It kept a backup from saving anything, since to leave the key out would restore a session without part of its history. And with several members it stopped every takeover that read it.

**One change ended the first two.** The placeholder now ends with the bytes that were found. It is an ordinary value that nothing decodes, which moves and backups already knew how to carry, so no format changed. Such a backup is named `.incomplete`. A shard still stays if its host read the value before the damage, because a move would discard what may be the only sound copy.

**For the third,** a read notes the members at which a key has failed, and sets the value aside once that is all of them. While one is away it waits, since that one may have a sound copy.

**Test.** `test_a_lone_member_s_damaged_value_holds_up_no_other_shard` and the two after it, `test_a_value_that_fails_its_checksum_moves_with_the_bytes_that_were_found`, and `tests/cells/test_damaged_moves.py`.
