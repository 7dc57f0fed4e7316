# A member voted after losing only its blobs

**Who found it.** The developer who made empty members wait for their blobs.

**How it showed.** A member whose `blobs` folder was removed resumed in its old seat, and voted at once.

**Cause.** Admission looked only at etcd's log, and the blobs may have a disk of their own.

**Fix.** Both folders hold a number that rises every 5 s. If the blobs' is lower, the member rejoins as a learner, and no witness lets it resume. Comparing blobs before every resume was rejected, since a hung blob server would then stop an ordinary restart.

**Cost.** Two small synced writes on each member every 5 s, and such a member copies the ledger too. When every member has reported and no majority runs, it may still help to form one, or blobs that all have lost would stop the ledger for good. The first version also made it rejoin while another member was being replaced. A tester found that each then waited for the other, so it now keeps its seat in that case.

**Test.** `tests/ledger/test_majorities.py::test_a_member_that_has_lost_only_its_blobs_votes_only_once_it_has_them`.
