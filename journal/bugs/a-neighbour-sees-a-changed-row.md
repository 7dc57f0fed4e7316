# A shared object saw a neighbour's passing change to a row

**Found by** earlier testers and fixers, who had listed it as a known issue.

**How it showed.** One object ran `row = TABLE[0]; row["price"] = 1`, waited and put the price back. Another paid 1.

**Cause.** A step compared a large global only if async code changed it by name.

**Fix.** A step that ends in a wait also compares the parts of globals that the app's waiting functions hold, as far as 200 objects from their variables. Code that will take a change back usually holds what it changed.

**Cost.** That walk, at each `await` of a shared object. It was not measured. `objects-before-state-was-self.md` has what is still not seen.

**Test:** `test_a_passing_change_to_a_row_of_a_large_table_ends_the_worker` in `tests/workflow/test_shared_objects.py`.
