# A blank stamp counted as agreement, and a damaged one as another cluster

**Found by** a tester of the ledger. The hole in the log came from reading etcd's repair while fixing this.

**How it showed.** A disk from before a restore, with an empty stamp, replaced the restored ledger. One flipped bit in a stamp or at the head of a log kept all three members waiting, and the message did not say whose.

**Cause.** A blank matched any ledger. The stamp had no checksum, and only the last write of the log was checked. So a log with a zeroed sector was also reported whole, though etcd cuts it there and starts.

**Fix.** The stamp has a checksum, and a bad one is blank. A blank disk does not vote beside stamped ones unless most disks are blank, and after a barrier it is discarded. Every record that the report rests on is checked, and so is every record with a sector of zeros. etcd refuses to start on any other damage. The message names each disk's ledger.

**What went wrong on the way.** With blanks distrusted, stamping had to come before serving. At first a failed try was only put off, and a test that crashed a new ledger found one disk unstamped and the ledger waiting. Making it strict then stopped every learner, which refuses the call that vets a connection, and so could not read the ledger's name from itself.

**Cost.** A disk of 0.2.0 copies the ledger if the others are stamped. **Tests:** those on unstamped disks and unreadable logs in `tests/ledger/test_admission.py`, and on stamps, heads and holes in `tests/ledger/test_evidence.py`.
