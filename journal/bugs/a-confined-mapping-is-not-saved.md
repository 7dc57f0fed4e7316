# What a confined program wrote through a mapping was not saved

**Found by** the promise check.

**How it showed.** Four committed calls saw 1, 2, 3 and 4 in a file that a background program had mapped. After a restart it held 1.

**Cause.** A second write to a mapped page changes no time and makes no event, so a save looks for mapped files in `/proc/PID/maps`. It matched them by path, and a confined process sees its files under `/workspace`.

**Fix.** They are matched by inode number. A chance match with another file system only costs a comparison.

**Cost.** While any program has a shared mapping, a save looks through the directory's stamps in memory.

**Test.** `tests/workspace/test_directory.py::test_so_is_one_by_a_confined_program_which_knows_the_file_by_another_path`.
