# A restore lost a client's login or header

**Found by** a tester of stateful objects.

**How it showed.** httpx's `auth` and an aiohttp session's header were gone after a restore. So was a header that was set in the call that made a client, under any guard but `is None`.

**Cause.** A value that could not be saved was taken for the library's own. aiohttp's `headers` are in `_default_headers`, and only `_headers` was looked for. Other guards were not known as blocks, so the client was first watched with the header in it.

**Fix.** An attribute that the app assigns, and that the library's methods do not, is refused if it cannot be saved, unless a first-use block sets it. So is a mapping of plain values that the app edits. A property leads to whichever private attribute it returns. Any test of a variable that is followed by filling it marks where the watch begins, and in a function that has no arguments and returns the client it begins on return. Lists and dicts of hooks or handlers are still left to the library.

**Rejected.** Saving httpx's login would put a password in the ledger in base64, where the search for secrets cannot find it. Treating the other guards as full first-use blocks would have left out tables that are refreshed on purpose.

**Cost.** A method that sets `auth` before each request is now refused, since it looks the same as one that sets it once.

**Test:** the cases `_auth`, `_default_headers` and `_headers` in `tests/workflow/test_inside_resources.py`.
