# A proxy's answers were taken for its server's

**Found by** a tester of model servers. All three came with the fix in `probes-shut-out-healthy-servers.md`.

**How it showed.**
- A stopped server whose proxy said 404 or 504 kept its calls, which used up their retries.
- A 429 with `Retry-After` from `/health` held every call.
- With a URL such as `/v2/team/llm`, a proxy's 403, 401 or HTML page kept `/v1` from being tried.

**Cause.** Each rule gave one status a meaning, and proxies choose their own.

**Fix.** Stoker compares answers. A failure is the server's, and not the request's, if the list of models has passed before and now gets the same status. The server is then down until that page or a one-token request gets another. Only the API can ask for a wait. The API is where a list of models is, and until one is seen, a path that is busy or down is preferred to one that is refused.

**Test.** `tests/engines/test_probes.py`, from `test_a_server_that_its_proxy_has_lost_is_down_until_it_is_back` on.

**Cost.** A request that fails vaguely, or with 401 or 403, costs up to two page reads, which may take 5 s where they had 2. A server that is down gets a one-token request each second.

**Wrong guess.** The first version missed llama.cpp, whose adapter never read the list of models while `/health` passed.

**Limit.** A server with no list of models, behind a proxy that says 404, looks the same as a wrong URL.
