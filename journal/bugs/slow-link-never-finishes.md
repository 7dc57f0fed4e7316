# On a slow link a large message was started again and again

**Found by** a tester of the client.

**How it showed.** 4.5 MB at 1 Mbit/s was cut after 30 s each time. Behind a deep queue, probes waited behind the upload, so the client took its host for silent and sent 600 KB four times.

**Cause.** Bytes that were moving did not count as a sign of life.

**Fix.** For a try with a long body or reply, each tick reads the kernel's count of packets delivered and received. Counting what the socket accepts would not do, since its buffer takes the whole of such a message at once. A paused host's kernel acknowledges bytes too, until its buffer is full, so a try must move in four ticks before it counts. Downloads had the same fault and have the same fix.

**Cost.** One system call for each long transfer, four times a second. **Test:** `test_bytes_that_keep_moving_are_not_sent_again`.
