# A test of waiting uploads failed on a machine that had been busy

**Found by** a full run of CI.

**How it showed.** `test_a_local_upload_that_waits_holds_little_in_the_kernel` found 2,180,688 bytes in the kernel, against a limit of 1 MiB. It then failed every time, on the release of format 2 too, and passed every time in a new network namespace.

**Cause.** Linux keeps TCP metrics for each pair of addresses. Earlier traffic had left `reordering 300` for 127.0.0.1 to itself (`ip tcp_metrics`), and a new socket's send buffer is sized for that many segments. The test's client had a buffer of 2 MB before it sent a byte of its body. A server has no say in that. I first suspected that the host had widened its window, but `ss` showed that it had taken only 126 KB.

**Fix.** The test's client connects from a random loopback address, of which the kernel remembers nothing. Its limit and its load are the same. It passed five times of five on that machine, and failed three of three with the listener's segment size and window clamp taken away.
