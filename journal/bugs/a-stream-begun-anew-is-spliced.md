# A stream that began anew was committed spliced

**Found by** a tester of clients, with a mock for the proxy.

**How it showed.** `ask` gave "I will pay Bob Pay Ann ten euros now." from a stream whose ids went A A B B B B B, with a `role` in every
chunk. A stream that began anew after a single chunk was spliced too.

**Cause.** A change of `id` was judged only as it happened. It counted if the earlier id had come twice, and a `role` counted if the chunk
before had none.

**Fix.** A change is also judged when the new id comes a second time, which never happens on a server that gives each chunk its own.

**Test.** The last six cases of `test_a_stream_that_a_proxy_begins_again_is_not_committed`.

**Cost.** A sound stream with ids from the clock and a `role` in every chunk has the same bytes, and is now asked for again unstreamed.
