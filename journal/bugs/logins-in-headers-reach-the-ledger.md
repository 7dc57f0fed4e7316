# Logins in headers reached the ledger, and others were refused

**Found by** a tester of stateful objects, and by the fixer in comparing small programs with 7b4c84e, which saved no headers.

**How it showed.** A method set any header, and the snapshot then had the `Authorization` that the import had taken from the environment or a file. So it had a service's token that a first-use block gave an httpx client, and a file's secret that came to a header by way of a variable. Logins of two httpx clients were refused, and so were plain words in `H["keywords"]`.

**Cause.** Headers were saved or left out whole. A block owned them only if no other code changed anything named `headers`. A file's secret was known only by a line that read it straight into a key.

**Fix.** Each header of httpx and requests is a variable of its own, so a snapshot has only those that the object changed. An audit hook notes the paths that calls open, and a new header that is named like a secret is refused if one of those files has its text. A file that the calls also wrote does not count.

**Wrong guess.** A key in another case at first counted as a change, so `update(dict(headers))` in httpx stored the import's login, as a tester showed.

**Tried.** The same search in dicts refused ordinary data, and was undone (`objects-before-state-was-self.md`).

**Cost.** That refusal is new. The hook runs only in an app whose functions name a way to read a file.

**Tests:** `test_a_client_keeps_its_headers_and_its_login_is_not_saved` and the refusals in `tests/workflow/test_first_use.py`.
