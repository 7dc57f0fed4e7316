# Tenants shared the cache of a vLLM whose name a proxy hid

**Found by** a fixer who read the known issue on tenants against the code.

**How it showed.** Behind a proxy with its own list of models, the `openai` adapter never sent a salt, although it knew from the replies
that the server was a vLLM. The proxy was a mock.

**Cause.** Only `owned_by` decided whether a salt was sent.

**Tried, and undone.** Salts were sent from the first reply that showed a vLLM, and a request that got a 400 was tried without its salt. A
tester's mocks showed two regressions. If a proxy refused the field with 403 or 500, every call after the first failed. A server that
refused salts by name also lost `return_token_ids`, so each reply with tool calls was asked for twice. One passing 400 also turned salts
off, so the fix never made the setting `engine` unnecessary.

**Test.** `test_tenants_are_parted_on_a_vllm_whose_name_a_proxy_hides` in `tests/known/test_tenants.py` is expected to fail.

**Closed.** Such a server now serves several tenants only with `engine` or `shared_cache` set: see `unknown-servers.md`. The test is `test_tenants_share_a_cache_only_if_the_operator_says_so`.
