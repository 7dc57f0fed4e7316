# Logins on first use were refused

**Found by** a tester of the fix in `bug-a-header-from-a-file-reaches-the-ledger.md`.

**How it showed.** A first call failed with "looks like a secret" if the app had blocks for two httpx clients, if the block tested for its key and had no flag, or if plain words were read into `H["keywords"]`.

**Cause.** A block owned the headers only if no other code changed anything named `headers`. A test for a key was not seen as a first use. Any long text under a name with `key` in it was a secret.

**Fix.** Who changed a mapping is now found by comparing it. One whose only changes are secrets that are read when their keys are missing is left out. Plain words are a secret only under a name with `pass` or `secret`.

**Tried.** The first version trusted every test for a key. That would have turned a refusal into a silent loss where only a `login` method has the test, so every user of the dict or client must have it or call it.

**Cost.** The mappings that a block names are compared twice in each process. A user that calls the test only sometimes finds no entry after a restore, as with a flag (`open-objects.md`).

**Test:** `test_it_is_carried_without_the_file_s_secret` in `tests/workflow/test_inside_resources.py`. The refused case `HEADERS` there was such a login, and now reads the file under a test of its argument.
