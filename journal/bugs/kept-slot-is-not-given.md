# A kept slot was not given to the call that it was kept for

**Who found it.** A tester of overload.

**How it showed.** Beside seven long tools on eight slots, a user's lookup got no answer in a minute. The free slot stood idle, or with weights of 4 went to an eighth long tool.

**Cause.** Only the first call of each line was asked whether it had room. A tenant's share was taken from its own weight alone.

**Fix.** If the first in line has no room, the first calls of the 32 newest tenants are tried. A share is the tenant's weight over the sum of those present.

**Cost.** A few more checks run while a kept slot is idle.

**Test.** `tests/policy/test_starvation.py`.
