# A cut-off host denies a new token

**Who found it.** A tester of tenants and clients.

**How it showed.** A host that had lost the ledger answered a good, new token with 401, which clients take as final.

**Cause.** It refused from a table that it could not confirm.

**Fix.** A host asks the ledger before it refuses a token, and answers 503 if it cannot.

**Cost.** Unknown tokens cause reads of the ledger, but only one at a time on each host.

**Test.** `test_an_unknown_token_is_refused_only_after_asking_the_ledger` in `tests/client/test_new_tokens.py`.
