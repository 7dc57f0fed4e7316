# Streams were put together by guessing

**Found by** a tester of the model adapters, and a code review.

**How it showed.** "12" was committed as "1212" when the last chunk held the whole `message`. Text in choice 1 was dropped, so `ask` gave "". A name in three pieces became three calls, one to a real tool. A second call that began after a finish reason and broke off became `delete({})`. Cumulative arguments were joined, and so were the pieces "ha", "ha" of an unknown field, to "ha". Four whole replies failed each time: an event on two lines, an empty `function_call`, the reason "null", and a count of 9.0. A stream that had its `[DONE]` was thrown away if HTTP's last chunk never came, and a reply cut on a connection with no framing used a retry.

**Cause.** The reader had a heuristic for each server's habit, and took any stream that none of them rejected for whole. It also let HTTP's end, and not the stream's own, say whether a reply was whole.

**Fix.** A stream is assembled only if it is regular, and any other is asked for again unstreamed. The guesses about where a call begins are gone. An unreadable event is just one more irregularity, so multi-line events and pings needed no code. `[DONE]` ends a stream however its connection ends. An unframed body that stops short is a broken stream. An unstreamed reply with several choices fails.

**Test.** `tests/engines/test_streams.py`. Its seeded test cuts, splits and repeats 1,500 streams, and also requires a regular one to need one request.

**Cost.** An odd server is paid twice, and a gateway stream can then end in an error. After three such streams in a row the server is not streamed from for ten minutes. Each streamed reply is scanned once more, and each piece that is not text is checked for content.

**Wrong guesses and limits.** Taking every pair of equal pieces for an echo was rejected before it was run: "11" is two equal tokens, and a gateway client would get errors for it. A piece repeated or lost in mid-text has the same bytes as a model's own words, and cannot be noticed.

The first fix had a bug of its own, found by rereading it. The check for content walks a piece recursively, and a field nested 900 deep raised `RecursionError` outside the one place that caught it, which ends a model node. It is now caught wherever a reply is read. `test_a_deeply_nested_field_ends_its_call_alone` shows it.
