# An upgrade from 0.3.0 skipped a `restore` that writes a file

**Found by** the author of the earlier fix (`own-bytes-taken-for-format-1.md`).

**How it showed.** The class's own bytes looked like format 1, and became its attributes.

**Cause.** The trial that tells whose they are was stopped at the write.

**Fix.** That trial writes to nameless copies of files, and may make new folders.

**Cost.** A folder that it makes stays. A `restore` that starts a process or uses the network still stops it.

**Test:** `test_an_upgrade_gives_restore_its_own_bytes_even_if_it_writes_a_file` in `tests/workflow/test_deploying_objects.py`.
