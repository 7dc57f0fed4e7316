# A `secrets.py` in the working directory ended a sandbox

**Found by** a tester who ran `stoker dev` in a project's folder.

**Cause.** The forker was started with `python -m`, which puts the working directory first in `sys.path`.

**Fix.** It is started with `-P`, and adds the working directory last.

**Test.** `test_a_file_in_the_working_directory_replaces_no_module`. **Cost.** None.

**What went wrong on the way.** `-P` alone broke an app that imported a package from the working directory, as one of our own tests does.
