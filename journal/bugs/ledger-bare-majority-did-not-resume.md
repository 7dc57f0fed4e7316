# With one of three away, a restart of another stopped the ledger

**Found by** the audit, and long a known issue. A code review worked out which cases are safe.

**How it showed.** Two of three members were up on whole disks, and nothing committed until the third returned.

**Cause.** By design. The restarted member could not show that its disk was not an old one.

**Fix.** When a checked etcd exits, its supervisor leaves a one-time token, with a digest of the log, in the memory of enough running members to make a majority. It may start if they all hand that token back. Every other start takes the tokens back first. `witnesses.py` has the argument. This covers SIGTERM, and an etcd that dies under a living supervisor.

Two races turned up on paper. If either peer could be the witness, an image of the stopped disk could be used once with each. So the disk names its witnesses. And a member that starts on a token could join an "exact majority" that others had just chosen, and help an old disk to win. So such a start first takes back everyone's tokens and then gathers the reports again, and a member that is spending its token does not report.

**What is left.** A member that loses power, or whose supervisor is killed, still waits for the absent one. If the absent one left just before, no rule can be safe: the two that are up are in the same state whether or not it confirmed a write with a disk that then went back. If it left long before, the two could have agreed to exclude it. That was not built, since while it stands the absent member cannot take the place of either.

**Cost.** A stop takes up to 1 s longer if a peer is silent. A start needs the supervisors of a majority to answer, and not only their etcd. **Tests:** `test_a_bare_majority_carries_on_through_restarts_that_were_seen`, and the two on clean stops with old disks, in `tests/ledger/test_evidence.py`. The open case is in `tests/known/test_ledger.py`.
