# A replay used a half-validated value

**Who found it.** A tester of the fixes to replay.

**How it showed.** A validator checked a date and then set a private fee. The date passed, the host restarted, and the session charged 0 in place of 25.

**Cause.** A replay passed over a validator that raised, and then compared only the value's JSON. Three other reads compared nothing: the first read of a result, a future's later copies, and an agent's own result that its type converts.

**Fix.** The first run records a digest of all that the value holds. A value whose validator raised is used only if it has that digest, and otherwise the session parks. A first read has nothing to compare with, so it refuses the value, as 0.5.0 did. Requiring that digest of every replay was rejected, since a library's new release could change it. So a validator that finishes is held only to its JSON and to its private attributes that hold scalars. A first version hashed a pickle, which the import contract forbids.

**Cost.** Each value with validators is walked once more, and its decision grows by about 20 bytes, and as much for each private name. A value that holds a cycle, or an object that is neither a record nor plain data, parks once its validator raises. So does one whose type has gained a field since.

**Test.** `test_a_validator_that_stops_before_it_sets_a_private_attribute_parks` and the three after it in `tests/workflow/test_saved_values.py`.
