# A piece that a proxy repeated or dropped was committed

**Found by** the seeded test of streams, which had to leave this fault out.

**How it showed.** The pieces "1", "0", "0", "3" were committed for the reply "103".

**Cause.** Nothing in a standard stream numbers its pieces, and a model can write the same piece twice.

**Fix.** Stoker asks each engine for the counts that it has: `continuous_usage_stats` from vLLM and SGLang, `timings_per_token` from llama.cpp, and `return_token_ids` from vLLM 0.36. Two equal events with a running count, a count that goes back, or tokens that do not add up to the total make the stream irregular, so the reply is asked for unstreamed. On any server, so do two equal events in a stream with more pieces than tokens.

**Test.** `test_a_piece_that_a_proxy_repeats_or_drops_shows_in_the_counts`. On real engines, `test_a_stream_counts_its_pieces_and_they_add_up` shows that the counts come and raise no false alarm.

**Cost.** Larger events, and one more call for each. A vLLM stream's first event lists the prompt's tokens. Neither was measured.

**What is left** is in `open-model-servers.md`.

**Wrong guesses.** The final count alone seemed enough. It is not: the end token is counted and has no piece, which hides one repeat, and a piece may hold several tokens, which hides any drop. An older vLLM's stream leaves out the tokens that its parsers take, so their sum cannot be checked there.
