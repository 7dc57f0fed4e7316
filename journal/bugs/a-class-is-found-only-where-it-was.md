# A class is found only where it was

**How it showed.** [The second fix](a-renamed-class-became-its-namesake.md) left two ways for a saved `State` to come back as another class. Two classes exchanged their names, or the old module imported a class of the old name.

**Cause.** A class that was missing from its module was looked for in the others. Two classes that have moved leave the same modules and names behind as two that have exchanged their names, so no rule over names can tell them apart. Each earlier fix had only narrowed the guess.

**Fix.** There is no search. A value has the class that its module now has under its name, as with `pickle`. A snapshot also lists the modules that defined another class of that name, and a class of one of those is refused, since it was known to be another. Only a kept version whose modules were renamed is still searched, since its code is frozen.

**Cost.** A move needs an import in the old module, or its sessions park until it has one. To merge two classes of one name, the one that stays needs a new name.

**What cannot be had.** One deploy may rename `orders.State`, define a new `payments.State`, and import that into `orders`. That is the text of a move, and it is taken for one.

**Tests.** `test_a_renamed_class_is_never_taken_for_its_namesake` and the one before it in `tests/workflow/test_removed_classes.py`.
