# A large value never committed on a slow link

**Who found it.** A tester of the blob store.

**How it showed.** At 32 Mbit/s, a message of 16 MB was not stored in 100 s, with 400 MB sent.

**Cause.** Each call had a fixed deadline, calls shared the link, and each retry began from nothing.

**Fix.** A call's time starts again whenever some of its bytes move.

**Cost.** A member that trickles keeps its connections longer. Nobody waits for it while a majority is quicker.

**Test.** `tests/blobs/test_slow_links.py`.
