# A restore lost some settings, and repeated imports in the wrong order

**Found by** a tester of objects.

**How it showed.** An object whose working directory had been deleted woke in the node's own folder, and one whose directory was on another machine woke in an empty one. Removals from `sys.path`, `RLIMIT_CORE`, the decimal context and a client's headers were dropped. A module that a method had imported reset `STAGE` to `live`, or read other values than at first.

**Cause.** The list of settings was incomplete. A restore applied the last settings, then the imports, then the variables, whatever the real order had been.

**Fix.** Each late import is stored with the settings and variables that it saw, and is repeated with those. The final state comes last. A missing directory fails the call unless it was empty.

**Cost.** A snapshot holds the changed variables once more for each late import of the app's own modules.

**Tests:** `tests/workflow/test_whole_objects.py`.
