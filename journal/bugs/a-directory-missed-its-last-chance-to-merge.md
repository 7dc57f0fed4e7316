# A directory missed its last chance to merge its layers

**Who found it.** A tester of saves within tenants' shares.

**How it showed.** A directory that rewrote a file of two fifths of the blob quota waited for good at its third save.

**Cause.** The second save fitted as one more layer, and left the first one stored, though all of it was dead. No third copy fitted beside those two, and only a save could free them.

**Fix.** A save replaces all the layers if much of them may be dead, a whole copy fits now, and none would fit after one more layer.

**Cost.** While the store has room for one copy of such a directory and not for two, each save writes all of it, even if a large log only grew. Such a save asks the store for its space once more. A rewritten file of over half the quota still waits, as it must: the old copy is the only confirmed one until the new one commits.

**Test.** `tests/workspace/test_directory.py::test_a_file_of_two_fifths_of_the_quota_can_be_rewritten_often`, which was an expected failure.
