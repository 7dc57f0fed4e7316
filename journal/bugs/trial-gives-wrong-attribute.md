# A trial gave a new attribute a wrong value

**Found by** a tester of stateful objects.

**How it showed.** A deploy added `self.denied = denied()`, which read through an SQLite connection of the import and fell back to `[]` on errors. The live object got `[]`. `self.inbox = INBOXES.setdefault("main", [])` got a list that was not in `INBOXES`. An `__init__` that asked for the running loop failed in the trial, so calls were refused.

**Cause.** The trial differed from a real construction in ways that nothing reported: its descriptors were spoiled, its changes to globals were dropped, and it had no loop.

**Fix.** Regular files are opened again for reading, at the same offset. An error of a spoiled descriptor, or a database driver's error of a connection, stops the trial as it is raised, so no fallback runs. A new entry of a global dict that is part of a new attribute is carried with it, and any other tie to a global is refused by name. The trial has a loop, which never runs, if a construction has one.

My first version only refused the first two forms. That was safe, but both had worked in format 2, so I went on to make them work.

**Cost.** A trial is traced for exceptions. A deploy is refused if a new attribute is also, for example, appended to a global list. A C library that reports a spoiled socket under another name is not noticed.

**Tests:** the tests of trials and of new attributes at the end of `tests/workflow/test_deploying_objects.py`.
