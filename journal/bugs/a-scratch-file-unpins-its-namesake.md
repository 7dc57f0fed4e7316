# Deleting a temporary folder let a release in

**Found by** a tester of sandboxes.

**How it showed.** A tool used a `TemporaryDirectory` that held a `utils.py`. After a release was copied in, the old app imported the new `utils`, and answered "1200 dollars" for "12 dollars".

**Cause.** `rmtree` removes each name relative to a folder's descriptor. The audit hook resolved the name against the working directory, and marked the app's file as a tool's.
Removing or renaming a link likewise marked the file that it pointed to.

**Fix.** The hook uses the event's descriptors, and does not follow the last part of a path that is removed or renamed.

**Test.** `test_deleting_a_file_of_the_same_name_lets_no_release_in`.

**Cost.** None. Python's event for `os.open` does not carry its `dir_fd`: see `a-write-from-a-descriptor-marks-another-file.md`.
