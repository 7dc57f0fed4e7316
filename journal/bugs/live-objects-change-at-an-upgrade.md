# Live objects of format 2 failed or answered differently after the upgrade

**Found by** a tester of upgrades, with the app unchanged and no fault.

| how it showed | cause | fix |
|---|---|---|
| `__init__` called `load_dotenv()`, and then made a global client or registered a CSV dialect. The client was `None`, and the dialect was gone | Format 2 ran all of such an `__init__` at each restore. The trial that replaced this brought back only variables of the environment and signal handlers | It runs in the object's process again, on a spare object. The trial's late form and its reading of bytecode are deleted |
| An enum in a `str` field printed as `Status.DONE`, not `done` | Format 2 converted it after each call, and the graph keeps it | Before rules 3, `format2/settling.py` converts it in place |
| One new session made old sessions of a `shared=True` class fail on a global counter | The class was set apart for all sessions, and an object with a process of its own must save its globals | Only sessions of rules 3 are set apart |
| A restored backup gave an old session's objects new ids | The new id did not depend on the rules | Sessions before rules 3 keep their ids, so a trial copy shares their fences with the original, as it did |

**What the first fix got wrong.** The tester found that the restore then removed the ordinary variables that the spare had loaded, such as `REGION`, and emptied a dict that its first-use block had filled. Both are now left alone. An object that a session of rules 2 makes after the upgrade is now treated like one from before it, and a named tuple in a `tuple` field is converted too.

**Weighed.** Running `__init__` again only if a trial shows that it has no effects would keep files safe. But opening a database is an effect, and is what such an `__init__` most often does.

**Cost.** Those objects have format 2's documented fault again: an `__init__` that empties a file does so at each restore. Two tests that required the opposite now require one run for each restore. The spare is never finalized, and its changes to plain data are undone. An old session's object that holds an enum is written twice and decoded once for each call, which runs its validators, as format 2 did. A value with a finalizer is not converted.

**Tests:** `test_an_upgrade_keeps_the_client_and_the_library_that_such_an_init_set_up` and `test_an_enum_in_a_text_field_becomes_text_only_in_old_sessions` in `tests/workflow/test_deploying_objects.py`, and `test_old_sessions_go_on_sharing_once_a_new_one_has_set_their_class_apart` in `tests/workflow/test_shared_objects.py`.
