# The coding agent example could not restore its workspace

**Found by** a tester who ran the example on a project with a virtual environment, and killed its sandbox.

**Cause.** It unpacked its own archive with tarfile's data filter, which refuses absolute links and rewrites modes.

**Fix.** It unpacks with no filter. The archive is made from the folder without following links, so no member lies behind one.

**Test.** `test_a_restored_folder_has_the_links_and_modes_that_it_had`. **Cost.** None.
