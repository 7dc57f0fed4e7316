# A snapshot that the code could not read failed its session

**Who found it.** A tester of upgrades.

**How it showed.** Halfway through a deploy that renamed a class or added `restore`, objects moved to a sandbox with the old code, and their sessions failed for good. `stoker upgrade check` was clean.

**Cause.** The error was committed as the call's result. The check ignored the values whose classes were gone.

**Fix.** Any snapshot that cannot be loaded parks its session, and so does any use of a value whose class is gone, even if the method catches the error. The check lists snapshots that hold such a value.

**Cost.** The check lists such a snapshot even if no method would use the value.

**Test.** `test_a_method_cannot_catch_the_loss_of_a_class` and its neighbours in `tests/workflow/test_deploying_objects.py`.
