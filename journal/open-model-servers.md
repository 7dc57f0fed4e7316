# Open bugs with model servers and the gateway

Their tests are in `tests/known`: `test_engines.py`, `test_open_servers.py`, `test_open_gateway.py` and `test_open_storing.py`. Each part says what was tried in code.

## Wrong answers

**With `stream = "trusted"`, a piece that a proxy drops is committed.** No check is possible: the faulty stream is, byte for byte, a sound stream of another reply. Only never streaming would close it, and that is the default for such a server. `bugs/a-proxy-repeats-a-piece.md` has what counts do show, and `stream-evidence.md` has the guesses that were built and deleted. Test: `test_a_trusted_stream_that_lost_a_piece_is_not_committed`.

**An older vLLM's abort is committed if it is set as `openai` and a proxy strips every mark of vLLM.** The reply is then, byte for byte, another server's whole reply with fewer calls. Only paying twice for every server's tool calls would show it. `bugs/a-proxy-disguises-an-older-vllm.md` has the marks that are read. The same holds for streams from a vLLM before 0.20, if a proxy's fallback answers the one request that checks it and no whole reply has yet come from the vLLM. Test: `test_an_aborted_tool_call_of_an_old_vllm_that_is_set_as_openai_is_not_committed`.

**A request with no key is not billed if its host ends while the ledger is away or slow.** Billing before the answer [was built and kept](bugs/a-killed-host-lost-its-last-bill.md), with a wait of at most 0.1 s. These requests are promised to go on with no ledger, so what they use meanwhile can be only in the host's memory. Telling the other hosts would not help a cluster of one, and was not built. Test: `test_a_request_that_is_answered_while_the_ledger_is_away_is_billed_though_its_host_dies`.

**A session remembers only 100,000 keys.** The limit was raised from 4,096, and [some limit is needed](bugs/gateway-session-forgot-keys-and-filled.md). Test: `test_a_session_remembers_every_key`.

## Security

**An external cache may ignore salts.** No engine says whether its cache honours them. Nothing was built. `bugs/tenants-share-a-cache-without-salts.md` has the attempts for engines' own caches. Test: `test_a_private_prompt_does_not_go_to_a_cache_that_ignores_salts`.

**Stored data is not encrypted.** That needs keys and their rotation, which is a feature. Nothing was built. Test: `test_a_sessions_values_cannot_be_read_in_the_ledger`.

## Hangs and crashes

**A request with no `timeout` that hangs on every attempt takes three hours to fail.** An honest request that is silent for longer looks the same until it ends, so the limit only chooses which of the two to serve badly. A limit of 25 minutes was tried. It failed a simulated reply of 40 minutes for good, with or without the engine's count of its requests. A server's `timeout_s` shortens the wait. Two ideas were not built. Streaming the copies would show a reply that is being written, but not a queue, a long prefill or hidden reasoning. Asking again for one token looks the same for a long prompt on a CPU. Test: `test_a_request_that_always_hangs_fails_within_half_an_hour`.

**A request that crashes engines usually crashes six.** Three crashes make it a suspect, and three trials convict it. Fewer would fail sound requests during ordinary restarts, which `tests/control/test_blame.py` forbids. No lower count was tried. Test: `test_a_request_crashes_no_more_than_three_servers`.

**A session whose calls overlap for 192 MiB holds new requests.** The agent can shed its history only with no call open. Cancelling the long call and making it again would fail its stream, and a call that is longer than the time to fill the session might never end. `open-sessions.md` has more. Its test is in `test_sessions.py`.

## Other broken promises

**A llama.cpp stream that ends inside a character is generated again.** On a real server, with a grammar that forced emoji and a temperature of 1.5, 4 of 12 gateway streams then failed because the second reply differed. We asked that server for `logprobs`, `verbose` and `return_tokens` together. Its last chunk still had only a count, so the cut tokens look just like a lost last piece. Sending both requests one `seed` should make the second reply match. It was not built, since it would override the seed of a server that was started with one. Test: `test_a_llamacpp_stream_that_ends_inside_a_character_is_not_generated_again`.

**A made-up reply passes admission control.** A gateway request is never refused once its chat has had a reply. A client that got one real reply can begin every later chat with it, and each of those has then truly had a reply. So no check of replies, signed or remembered, closes this while that promise stands. The client gains no more than its tenant's share. Test: `test_a_made_up_reply_does_not_pass_admission_control`.

**A keyed conversation can change cell.** A session's id alone decides its cell, and a request with no `X-Session-ID` has a session for its key. Nothing was built. Test: `test_a_conversation_with_a_session_for_each_key_stays_in_one_cell`.

**A second tenant can be accepted beside a server that cannot be shared,** if it is added to the file. The file does not say what a server is, and [asking the servers was undone](bugs/commands-accepted-servers-that-could-not-serve.md). Sessions park and lose nothing. Test: `test_a_second_tenant_in_the_file_is_refused_beside_a_hosted_api`.

## Delays

Nothing was built for these three.

- **Any tenant's three refusals make others pass a server over.** Counting each chat once would not stop a tenant that has three chats, and a lone chat might then never leave a server that refuses everything. Test: `test_one_chats_refusals_do_not_make_others_pass_a_server_over`.
- **A bad request can take out a server that refuses canaries.** That it refuses only canaries is known only once it has answered after one. Test: `test_a_bad_request_does_not_take_out_a_server_that_refuses_canaries`.
- **One long reply delays the copy of a hung request.** Waits are learned for each server, and nothing tells a request's length beforehand. Test: `test_one_long_reply_does_not_delay_the_copy_of_a_hung_request`.

## Older scripts that no longer hold as written

Nine scripts of bugs that 0.5.0 had fixed now report a fault or fail their set-up. None shows a wrong reply.

- Seven offer tools to a server that has no `engine`. In 0.5.0 the call failed with `UnknownEngine`, which they accept, and now the session parks. With `engine = "openai"`, six of them get the right reply, with and without trusted streams.
- The seventh, and an eighth that is its variant, have a server that answers every request with two choices, canaries too. The call now waits for a sound server, where it failed with `BadReply`.
- The ninth counts its server's requests, and now meets a third, which is not streamed. The text that its stream shows is right.

The changelog has the steps for the first two changes.
