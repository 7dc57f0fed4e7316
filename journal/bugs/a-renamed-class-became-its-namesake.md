# A renamed class still became its namesake

**How it showed.** [The first fix](a-renamed-class-was-found-in-another-module.md) left two ways for a saved `State` to come back as another module's `State` after a rename. The snapshot was of 0.5.0, which noted no namesakes. Or the same deploy brought the namesake in.

**Fix.** Each saved class carries a digest of the names of all the app's classes, without their modules. A class that is missing from its module is looked for elsewhere only if that digest is unchanged. A move keeps it, and a rename, an addition or a removal changes it. A snapshot with no digest proves nothing, so its session parks until the old module names the class again.

The digest is on the class's node and not on the snapshot. A value whose class is lost is saved again as it was, and a new digest beside it would have vouched for the namesake at the next call.

| Option | Why not |
|---|---|
| Never search | It is the simplest rule, but every plain move would park sessions that go on today |
| Park only for snapshots of 0.5.0 | It leaves the deploy that brings a namesake in. Format 5 also left out its note when that was false, so its snapshots look the same |
| Compare fields or members | A namesake often has the same ones |

**Cost.** A deploy that moves a class and also adds, removes or renames another now needs an import of the moved class in its old module. `stoker upgrade check` lists those sessions. The digest is worked out once, before workers are forked, where each save used to search every module for each class. Two classes that exchange their names still cannot be told apart.

**Tests.** `test_a_renamed_class_is_not_taken_for_one_that_has_its_old_name` and the next in `tests/workflow/test_removed_classes.py`.
