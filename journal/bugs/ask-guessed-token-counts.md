# `ask` returned cut text, and gave one outcome warm and another cold

**Found by** a tester of the model adapters.

**How it showed.** A server that counts 0 prompt tokens for a cached prompt made `ask` give text cold and `BadReply` warm, or the reverse. With no count, or a count of 0, text that the server's own limit had cut was returned. A count of 2**64 ended the model node.

**Cause.** One zero stood for both an unknown count and a true one. A missing prompt count replaced both counts by estimates, and `ask` trusted an estimate.

**Fix.** Each count is read by itself, and one that is no sound number is unknown. A cut reply is never given an estimate: its count is -1, on which `ask` fails. A stream that lacks the count is asked for again unstreamed, so that listening does not change the outcome.

**Test.** `test_a_cut_reply_has_the_servers_count_or_none` in `tests/engines/test_replies.py`.

**Cost.** On a server with no `usage`, `ask` fails on every reply that reaches `max_tokens`. `reply` still gives the text.

**Wrong guesses and limits.** 0 for an unknown count would have been simpler, but sessions under rules 2 take 0 for a reply that reached its limit. They reject -1 with the code that they have, unless the limit is under 8.
