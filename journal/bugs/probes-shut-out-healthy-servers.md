# A probe's failure shut everyone out of a healthy server

**Found by** a tester of the model adapters.

**How it showed.** One busy answer from `/v1/models` aborted all running requests and counted a crash. Behind a proxy that answers 503 for `/health`, one 500 took the server out for good. Calls waited for ever on a server with no `/v1/models`, or with its API under another path. One that refuses `stream_options` failed every streamed call.

**Cause.** A probe had two outcomes, and all that was not a pass was a death.

**Fix.** Any HTTP answer shows life. A page's failure is believed only if that page has passed before, and even then it aborts nothing until a request fails too. A server with no list of models gets work. If that gets a 404 too, the server is passed over, and with no other the call fails in the server's words. A URL whose path names a version is the API's base. `stream_options` is dropped for a server that refuses it.

**Test.** `tests/engines/test_probes.py`, and `test_a_probe_that_is_answered_with_an_error_aborts_no_request`.

**Cost.** The `openai` and `sglang` adapters ask for `/health` once each time a server comes up. A wrong URL now fails calls, where they used to wait.

**Wrong guesses and limits.** Believing only a page that has passed would miss a vLLM that is dead when first probed, and a llama.cpp that is loading. The first is believed if its version's page answers, and the second by its words.

The first fix forgot the cache's size at each failed probe. If the next reading was busy too, the server was described anew, and its controller gave up the running requests after all. The last known size is now kept.
