# A supervisor reported a log that its disk no longer held

**Found by** a tester of the ledger. A tester of the operator's tools showed the stray folder.

**How it showed.** An old image was put back while the supervisor waited for a majority. It was chosen for the log that it had read before, and with a lagging member it erased an event. A stray disk that was moved away, as the message asks, was still waited on.

**Cause.** The disk was read once, before a wait of any length.

**Fix.** Each report, each decision and the start itself compare the inodes, sizes and times of the log, the data file and the stamp with those that were read. While etcd runs, its last segment is held open, and etcd is stopped if another file takes that name.

**Cost.** A few `stat` calls. Reading the log anew for each decision would be 64 MB ten times a second. **Tests:** `test_an_old_disk_put_back_during_a_wait_is_seen_to_be_old` and `test_a_stray_disk_may_be_moved_away_while_its_supervisor_waits`.
