# A new token deployed half of the app

**Found by** a tester of clients.

**How it showed.** The app and a prompt file that its import reads were edited, and a token was added. `up` then served old agents with the new prompt and the new tools, and `dev` exited.

**Cause.** The restarted nodes had the old code but not the old data. Sandboxes refused that and were given the code on disk, while hosts made no such check.

**Fix.** Nodes keep the data files that the import opens in the app's folders, and a later import gets those once the code has changed too. A file that a tool has written is state, and is read from disk. Hidden files are never copied. A host that starts again refuses data that it could not keep, and `up` then restarts all its nodes on the new release.

**Cost.** Up to 16 MiB for each copy of the app, on disk under `up` and `dev`, where that includes a `.env`. State that something other than a tool changes after a release is copied in is read as it was until the restart. Each write by a tool resolves its path.

**Test:** `test_a_new_token_deploys_nothing` in `tests/cluster/test_folders.py`, and `test_an_import_has_the_small_data_of_its_own_release`. The test of the refusal now uses a file that is too large to keep.
