# A discarded attempt's text stayed on a stream's screen

**Found by** a tester of the clients.

**How it showed.** When the retry was not streamed, or had no text, no piece at offset 0 ever came.

**Cause.** The reset was only a side effect of the next attempt's first text. A copy that won had the same fault.

**Fix.** The controller sends an empty piece at offset 0 when it discards a stream, when an attempt fails, and when a retry or a copy wins with no text. An unstreamed reply's text is then passed on whole.

**Test.** `test_an_attempts_text_is_withdrawn_though_the_one_that_wins_streams_none`, and the seeded test of streams.

**Cost.** Listeners can get empty pieces.
