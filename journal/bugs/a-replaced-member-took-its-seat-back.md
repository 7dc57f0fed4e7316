# A replaced member took its seat back

**Who found it.** A tester of the operator's commands.

**How it showed.** The old member, left running as advised, rejoined before the new one asked for a seat. The new one then waited for ever.

**Cause.** An eviction left no record, so it looked like any lost seat.

**Fix.** The command records the old address's heir before it removes the seat, and `reseat` refuses at such an address. Naming the address in another `replace` clears the record.

**Cost.** Using an old address again needs the command. A full ledger takes no record.

**Test.** `tests/ledger/test_majorities.py::test_a_replaced_member_stays_out_until_its_address_is_taken_into_use_again`.
