# The name of an unknown model ended every host

**Who found it.** A tester of tenants.

**How it showed.** Eighty calls to models with names of 20 KB, or one with a name of 2 MB, ended every host at every start. A name with a line break forged a row of `stoker usage`.

**Cause.** The failed call was stored and billed under the name that it gave. A tenant's month is one value in the ledger, and it outgrew a transaction.

**Fix.** A pool that does not exist is neither stored nor billed. Bills from 0.5.0 may hold such names already, so a line that served nothing is shown as `(unknown)` if its name is long or unprintable, or if its bill or total takes over 100 KB. Dropping those lines would have shifted the count of tenants by which a half-added bill is resumed.

**Cost.** Such calls no longer count as steps in the usage.

**Test.** `tests/host/test_containment.py`, and `tests/host/test_totals.py` for the earlier bills.
