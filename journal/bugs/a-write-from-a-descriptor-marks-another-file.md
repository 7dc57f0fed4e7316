# A write from a folder's descriptor was put down to another file

**Found by** earlier testers and fixers, who had listed it as a known issue.

**How it showed.** After `os.open('late.py', ..., dir_fd=elsewhere)`, the app's own `late.py` followed a release. Such a write into the app's folder was missed.

**Cause.** Python's audit event has no `dir_fd`.

**Fix.** A sandbox wraps `os.open`, and the hook reads `dir_fd` from the wrapper's frame. A relative name that is given to `open` with an `opener` is left to the opener's own event.

**Cost.** One more Python call for each `os.open`.

**Test:** `test_a_write_from_a_descriptor_counts_for_that_folder` in `tests/sandbox/test_deploys.py`.
