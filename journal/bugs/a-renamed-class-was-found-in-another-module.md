# A renamed class was found in another module

**Who found it.** A tester of the core, first in a soak. 0.5.0 has it too.

**How it showed.** An app kept its last version in `previous`, and a deploy renamed an enum with no alias. A paid order was charged again, since `self.state is Stage.PAID` was false. `stoker upgrade check` reported nothing.

**Cause.** A class that is missing from its module is looked for in the app's other modules, in case it has moved. The earlier version's module is one of those, and still had the old name. An unrelated class of that name in the same version was taken likewise.

**Fix.** The search leaves out the modules that are reached only through an earlier version's app. A snapshot also notes each class that had a namesake when it was saved, and such a class is never searched for.

**Cost.** One more field in a snapshot's node, and a look at each of the app's modules for each class that is saved. The note cannot help a snapshot of an earlier release, or a deploy that renames one class and gives its name to a new one in another module, which looks exactly like a move.

**Test.** `test_a_renamed_class_is_not_taken_for_one_that_has_its_old_name` and the next in `tests/workflow/test_removed_classes.py`.
