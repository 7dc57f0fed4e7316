# A newly damaged row kept sound shards from moving

**Who found it.** A tester of the fixes to cells.

**How it showed.** One byte of a row was flipped in the file of a ledger's only member, after the host had taken the shard over. `stoker cell retire` then moved none of that host's four shards until the host restarted.

**Cause.** A move checked a shard's values only if its host already knew of damage there. Any other shard joined a batch, whose keys are read together, so the one bad value failed the whole batch on every try.

**Fix.** The exporter remembers each key that a move could not read, and from then on checks that key's shard alone. That shard stays and its value is named. The others go.

**Cost.** Each such shard costs one failed try, of about a second. A move that meets no damage reads no more than before.

**Test.** `tests/cells/test_damaged_moves.py`.
