# A proxy's answer for a page that it does not pass shut out a healthy server

**Found by** a tester of the model adapters.

**How it showed.** Behind nginx, a server got no work if the proxy said 401 for its other pages. A vLLM got none if `/version` was passed and `/health` got 503.

**Cause.** A 401 from any page was taken for a wrong key. And a told version was taken for proof that no proxy answers for `/health`.

**Fix.** When a page that has never passed says that the key is wrong or the engine dead, a request for one token decides. Refusals are quick, so two seconds of silence count as a pass. The key is doubted again once a call gets 401.

**Test.** `test_a_proxy_that_guards_other_pages_shuts_no_one_out`, and `test_a_key_that_requests_show_to_be_wrong_keeps_a_guarded_server_down`.

**Cost.** One request for one token behind such a proxy. A server with a wrong key gets one refused request at each probe.

**A rule that was dropped** was to believe the key once `/v1/models` has passed. llama.cpp serves that page with no key, and some proxies pass nothing but chat requests. Two older tests had a dead server, or one with a wrong key, go on answering chats. Their mocks now refuse them too.
