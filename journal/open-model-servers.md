# Open bugs with model servers

A tester of model servers found each of these, on mock servers. No fix has been tried for any.
Those that have a test have it in `tests/known/test_engines.py`.

**A server that is down behind a proxy keeps its work.** If the proxy answers every path with 404
or 504, calls use up their retries and fail. `_shows_down` believes only 502 (and 500 or 503 on
`/health`), even of a page that used to pass.

**A restart behind a proxy keeps the old version.** After an outage seen as 503 or 504, a server
rolled back to a release without salts gets private prompts, and an upgraded one is still denied
them. `_check` swallows the probe's error, so the version is not read again.

**The default salt fails every call on a vLLM that refuses salts.** With two tenants, a V0 engine
answers each call with 400. `send` adds the salt unless `takes_salt is False`, and nothing drops
an optional salt that is refused.

**The unstreamed second request shares the first one's timeout.** With an irregular stream, a call
that takes over half its timeout always times out. `_ask_unstreamed` keeps the timer, and the
server is marked as irregular only once a second request succeeds.

**One 429 from `/health` shuts out a healthy server.** Calls wait for its `Retry-After`, though the
page has never passed. `_refusal` starts the wait before `_shows_down` ignores the page.

**A URL with a version-like segment stops working.** With `/v2/team/llm` and a proxy that answers
unknown paths with 403, 401 or a 200 page, `/v1` is never tried, so calls fail or wait.
`_read_models` goes on to the next root only after a 404.

**One passing 500 adds a second repair.** A chat with a mended tool name also gets `(no reply)`
written into it, and the answer to that is committed. `_try_otherwise` repairs a changed chat
further after one refusal, and the later check resends only the original.
