# A draining server still lost its streams on real processes

**Who found it.** A tester of the fix for such servers.

**How it showed.** Five of six streams that ended while the list of models gave 503 were thrown away.

**Cause.** A list vouches for a stream only if it was asked for after the stream began. That compared times, and uvloop's clock counts milliseconds, so the two were equal. The test's loop has a finer clock.

**Fix.** Readings are numbered.

**Cost.** None.

**Test.** `test_a_list_that_was_read_during_a_stream_vouches_for_it`, now also with a coarse clock.

The same tester then found that such a stream still queued behind an unstreamed reply that waited for the failing list. It no longer does.
