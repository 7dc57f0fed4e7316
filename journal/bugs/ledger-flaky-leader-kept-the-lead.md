# A leader behind a flaky link kept the lead

**Found by** a tester of the core.

**How it showed.** When a tenth of the leader's packets reset their connections, sessions paused for 6 to 14 s at a time. Nothing was lost.

**Cause.** Enough heartbeats got through to put an election off, and the lead was handed over only for a slow disk. Steering clients away would not help, since followers forward each write over the same link.

**Fix.** Each supervisor reads its own etcd's counts of active and broken peers once a second. A reading is good if links to a majority are up and have not broken since the last. A leader with three bad readings in ten, the latest among them, hands over to a member that reports good ones. A dead or flaky follower leaves the leader its majority, and where every link is bad nobody reports good ones, so the lead does not go round.

**What failed first.** Both passed the test, and showed only under real resets.
- The slow disk's way of handing over makes four calls to others, and over such a link one of them nearly always fails. It now goes by one report.
- Raft drops a transfer after 0.5 s if the follower has not caught up, and etcd's call then waits out its 5 s. The supervisor now gives up after 0.6 s, and tries again.

**Measured** with nftables on one busy machine, with one client sending for 25 s. With the release of format 2, three runs confirmed 42 to 56 messages, and paused to the end. Now six runs confirmed 304 to 352, and the last pause of 0.5 s or more ended 2.8 to 6.1 s into the fault.

**Cost.** Each member serves its metrics once a second. A transfer that fails refuses writes for 0.5 s.

**Tests:** the last two in `tests/ledger/test_leadership.py`. The first was an expected failure that broke connections for 5 s. It now breaks them until the lead moves, which a busy machine may take longer to do, and also checks that no other member gives the lead up.
