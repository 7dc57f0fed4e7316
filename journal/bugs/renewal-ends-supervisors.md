# Copying a renewed certificate ended every supervisor

**Found by** a tester of the ledger.

**How it showed.** The new certificate was copied 1.5 s before its key. All three supervisors exited with "cannot load the TLS files". With one member away, the other two had no proof of their stops, so the ledger stayed down.

**Cause.** Each request to a supervisor loaded the files anew, and nothing caught the error. A supervisor makes such a request every second. Any node did the same when it reconnected to a member, and so did each new channel to etcd.

**Fix.** Connections to members use the files as they last loaded. An etcd that started in the gap would exit at once, which would be blamed on its disk. So the supervisor waits for the files to match, as it waits for room, and says so.

**What was rejected.** Taking the error for no answer. A stop in the gap would still lose its proof.

**Cost.** None. etcd reads the files for itself, so its new connections can still fail until they match.

**Test:** `test_a_renewed_certificate_may_arrive_before_its_key` in `tests/ledger/test_supervisor.py`.
