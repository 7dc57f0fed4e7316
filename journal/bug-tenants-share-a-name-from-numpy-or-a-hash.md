# Tenants shared a name from numpy, a hash or a library

**Found by** earlier testers and fixers, who had listed it as a known issue.

**How it showed.** A folder named at import from `numpy.random`, from a hash of the time, or by a library, was the same for all tenants.

**Cause.** A profile does not see numpy, a hash hides the time's digits, and a library's calls did not count.

**Fix.** A library's reading of the clock counts like the app's if a statement of the app led to it. numpy has drawn if a generator with no seed has moved or is gone. That, a library's use of `random`, and a hash after a reading count only if some name has a word that is not in the app's source, its paths or the environment, since a needless repeat of an import can empty a folder.

**Cost.** An app that does one of those and also has a short text from elsewhere, such as a file, is imported again for each tenant without need. A bare number from numpy is still shared (`tests/known/test_sandboxes.py`).

**Test:** `test_and_of_a_name_that_a_library_or_a_hash_makes` in `tests/sandbox/test_tenants_apart.py`.
