# A stream that was not labelled as one failed every watched call

**Who found it.** A tester of the clients and connectors.

**How it showed.** A model server sent sound events as `text/plain`, as `application/json` or with no type, which is what FastAPI's `StreamingResponse` does by default. Each call that someone listened to failed with `BadReply` after three tries, and the gateway gave 502. The same session succeeded when nobody listened. The previous release did the same.

**Cause.** A bad reply was asked for again unstreamed only if it had *come* as a stream. This one was read as one JSON document, so every retry asked for a stream again.

**Fix.** The rule now looks at what was *asked*: any unreadable answer to a request for a stream is asked for again unstreamed. After three in a row the server is asked for no streams for ten minutes, as with any irregular stream. Reading the body as events by its look was rejected, since that is a guess.

**Cost.** Such a server is paid twice for three calls in each ten minutes, and its listeners get each reply at once. A server that ignores `stream` and sends a bad whole reply gets one request more.

**Test.** `test_a_stream_that_is_not_labelled_as_one_is_asked_for_again_unstreamed`.
