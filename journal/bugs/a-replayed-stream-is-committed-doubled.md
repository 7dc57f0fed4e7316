# A stream that a proxy replayed was committed doubled

**Found by** a tester of the clients.

**How it showed.** A stream of 14 pieces that counted 8 tokens was committed as "Move the file to the trashMove the file to the trash now." The proxy was a mock.

**Cause.** Pieces beyond the count are a fault only if repeats explain them, since a proxy may split tokens. The search for repeats looked only at each piece's last place, so a word that came twice within the run hid it. It also compared whole events, which differ when the proxy has begun a new request.

**Fix.** Pieces are compared by what they say. A stream with more pieces than tokens is searched at its end for runs of every length. A new request may say something else altogether, so a change in the chunks' `id` counts too, together with an excess of pieces or a second opening `role`.

**Test.** `test_any_run_that_comes_again_at_once_shows_in_the_total`, which is seeded, and `test_a_stream_that_a_proxy_begins_again_is_not_committed`.

**Cost.** Only a stream with more pieces than tokens is searched: 6 ms for 4,000 pieces and 65 ms for 24,000, on a busy machine. Past 50,000 it is asked for again unstreamed instead.

**Rejected.** Taking any excess of pieces for a fault fails every stream of a proxy that splits tokens. Taking any new `id` for one fails servers that make ids from the clock.

**What the first fix got wrong.** A second tester showed sound streams that it refused: one whose closing chunk alone had a new `id` and a `role`, and ids from the clock beside split tokens. I let a second opening count only if a piece followed it, and a new `id` explain an excess only if it changed once and its own pieces were from half the count to all of it. A third tester then got streams committed that had begun anew twice, or with several tokens to a piece, or with nothing. So that was undone. No real server is known to send the sound streams, an agent's call is merely asked again, and a gateway client gets an error in place of a wrong answer.

**What is left** is in `open-model-servers.md`: a repeat that the count does not show.

That tester also showed half a sentence committed when only the closing chunk had the new `id`, since a chunk with an empty `delta` was passed over. Its `id` now counts too.
