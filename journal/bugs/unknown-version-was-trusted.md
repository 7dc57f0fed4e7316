# One failed probe sent private prompts to an engine that ignores salts

**Found by** a tester of the model adapters.

**How it showed.** One 503 on the version's page made an old engine pass for one that hides its version. That was trusted, and never asked again.

**Cause.** Every error status meant "no such page", and an unknown version earned trust.

**Fix.** Only 403, 404, 405 and 501 show that a page is absent. After any other failure the server takes shared work, and the page is read again at each probe. A private prompt goes only to a server whose version has been read since it came up, and is new enough.

**Test.** The first two tests of `tests/engines/test_probes.py`.

**Cost.** Private tenants cannot use a server that hides its version, or a build with no release number.
