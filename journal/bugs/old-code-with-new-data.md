# A worker's import joined the old code with a new release's data

**Found by** the fixer of a related bug, by reading.

**How it showed.** An app read `price.txt` at import, and left a file open, so that each worker ran that import. After a release was copied in, new workers had the old code and the new prices.

**Cause.** A node copies code, and not data.

**Fix.** `workflow/datafiles.py`. A sandbox notes a digest of each file in the app's folders that the import reads. If a later import reads another, and the app's code has changed too, the worker does not start.

**Test.** `test_an_import_does_not_mix_old_code_with_a_new_release_s_data`.

**Cost.** Such a sandbox runs out of workers between the copy and its restart, and calls wait. That is so even if the file is the app's own state and no part of the release.

**Options that lost.** Serving a copy would keep the node up. But a file of state, which another node's tool has rewritten, would be loaded as it once was and then saved over the newer one.

**Still open.** Data that changes with no change of code, data that is read during a call or by a host, and what a program reads (`known/test_sandboxes.py`).
