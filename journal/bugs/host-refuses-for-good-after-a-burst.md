# After one burst, a host refused sessions for good

**Who found it.** A tester of overload.

**How it showed.** With 87 of 128 slots free, one host of four went on refusing its new sessions.

**Cause.** A host that had any ticket was held to its share of the fleet, and each refusal was a ticket.

**Fix.** It is held to its share only while less than a third of the pool is spare.

**Cost.** The benchmarks have not been run again.

**Test.** `tests/policy/test_starvation.py`.
