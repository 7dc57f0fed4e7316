# Refused requests stalled a host for every tenant

**Who found it.** A tester of tenants.

**How it showed.** Each repeated `open` or message with an object of 1.7 million keys held the host's event loop for about a second.

**Cause.** Comparing the value with the stored one built a dict of all its keys.

**Fix.** A message's other keys are skipped, and reading repeated arguments stops at the first name that the stored ones lack.

**Cost.** None was measured.

**Test.** `tests/host/test_wide_values.py` measures the memory that each comparison takes.
