# A host that was stopped lost its last bill

**Who found it.** A developer, while measuring the known loss at a crash.

**How it showed.** A host answered 30 gateway requests with no key and got SIGTERM, three times over. Only 27 of the 90 were billed.

**Cause.** Such counts were saved once a second, and never at the end.

**Fix.** The node saves them once its tasks have ended, before it closes the ledger. All 90 are billed.

**Cost.** A host that has unsaved counts and no ledger takes 2 s longer to stop. `a-killed-host-lost-its-last-bill.md` has the rest.

**Test.** `tests/cluster/test_last_bill.py`.
