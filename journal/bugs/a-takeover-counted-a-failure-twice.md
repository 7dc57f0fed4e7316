# A takeover counted one failure twice

**Who found it.** A tester of the core.

**How it showed.** A call with `retries=1` failed after one attempt, when its host could hear the sandbox but not reach it.

**Cause.** Since format 5, the ledger keeps the count of failures. The sandbox had not been told to drop the failure, and reported it to the next host too.

**Fix.** The count is stored with the number of the last attempt in it. A failure of that attempt, or of an earlier one, uses no retry.

**Cost.** One more number in that record.

**Test.** `test_a_failure_that_two_hosts_hear_of_counts_once`.
