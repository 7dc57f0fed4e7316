# A whole stream was refused for having more pieces than tokens

**Found by** a tester of the clients, with a mock server. It was a regression.

**How it showed.** A server streamed letter by letter, or added a piece of annotations. Each gateway stream ended in an error, and was paid for twice.

**Cause.** Any two equal events, however far apart, withdrew the allowance for a token that is split into pieces. Pieces that only list sources counted too.

**Fix.** Pieces beyond the count of tokens are a fault only if runs that came again at once explain them all. Pieces of annotations are not counted.

**Test.** `test_a_whole_stream_may_have_more_pieces_than_tokens`.

**Cost.** With no running count, a piece that a proxy repeats much later is no longer noticed. A very short reply that is streamed by the letter, such as "100" for two tokens, is still asked for again.
