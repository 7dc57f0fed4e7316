# One damaged row stopped every session under `stoker dev`

**Who found it.** A tester who followed up the journal's suspicions.

**How it showed.** After one bit of one session's row was flipped in the ledger's file, none of eleven other sessions answered.

**Cause.** One failed checksum failed the read of the whole range, and a takeover read that as the ledger being away.

**Fix.** Readers that can set one value aside read around it, and get bytes that nothing decodes in its place. The session then parks like any other that cannot be read. A replicated ledger still asks another member first.

**Cost.** None.

**Test.** `tests/ledger/test_damage.py::test_a_flipped_bit_in_a_file_ledger_leaves_the_other_rows_readable`.
