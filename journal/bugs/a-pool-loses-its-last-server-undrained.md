# A pool loses its last server undrained

**Who found it.** A tester of model servers.

**How it showed.** Two removals at once, or a slip in a pool's name, failed sessions.

**Cause.** The write had no guard, and a move had no check.

**Fix.** Both are checked, and guarded by the settings that were read.

**Cost.** None.

**Test.** `test_two_removals_at_once_leave_a_pool_one_server`, `test_a_pools_last_server_is_not_moved_to_another`.
