# A copy of a slow call cut its healthy stream

**Found by** a tester of the gateway.

**How it showed.** A first token took over 20 s, so the call was copied. The copy ended while the original streamed, and the client was told that the server had failed.

**Cause.** The first result won, whatever listeners had heard.

**Fix.** A piece of the original cancels a copy on the same server.

**Cost.** If the original then hangs, it must be copied again.

**Test.** `test_a_copy_does_not_end_a_healthy_stream`.
