# Late text split a streamed tool call in two

**Found by** a review of the gateway.

**How it showed.** In the Messages and Responses APIs, a live stream stopped inside a tool call, and the whole reply also had text that had not been sent. The call's block was closed with half of its arguments, and the rest came as a second call with no name.

**Cause.** The rest of a reply was sent in the model's order, with text before calls.

**Fix.** The open call is finished first.

**Two smaller faults.** A system prompt that began with a billing label was dropped whole, and now loses only that line. With an idempotency key, a stop sequence was reported as `end_turn`, so a journal's entry now keeps it.

**Tests.** `tests/gateway/test_apis.py`.
