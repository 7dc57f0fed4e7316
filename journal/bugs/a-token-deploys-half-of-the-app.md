# A new token deployed half of the app

**Found by** a tester of clients.

**How it showed.** The app and a prompt file that its import reads were edited, and a token was added. `up` then served old agents with the new prompt and the new tools, and `dev` exited.

**Cause.** The restarted nodes had the old code but not the old data. Sandboxes refused that and were given the code on disk, while hosts made no such check.

**Fix.** Before it starts the nodes again, `up` makes the sandboxes' check itself. If both code and data have changed, it says so and all nodes load the new release.

**Built and undone.** Nodes kept up to 16 MiB of the files that the import read, and served those through a wrapper of `open` once the code had changed, unless a tool had written them. That kept the old release under both commands. But a tester's import loaded a file of notes and saved it back, and a host, which does not see tools' writes, so erased confirmed notes. Nothing sees an operator's writes either. The wrapper also made `FORBIDDEN = {open}` miss the real `open`.

**Cost.** No release is mixed, but the token does deploy that one, and `dev` still exits. Both are known issues.

**Test:** `test_a_new_token_deploys_nothing` in `tests/cluster/test_folders.py`.
