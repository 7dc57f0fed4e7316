# A hung rank keeps its work

**Who found it.** A tester of model servers.

**How it showed.** Its calls waited while another rank worked.

**Cause.** All ranks' metrics were added up.

**Fix.** An instance reads its own rank's.

**Cost.** None.

**Test.** `test_another_ranks_work_is_no_sign_of_progress`.
