# `up` and `dev` dropped a model pool that only the previous version used

**Found by** a tester of the operator's tools.

**How it showed.** Version 2 stopped using a pool. The next start left that pool's servers out of the folder's file, and version 1's live sessions failed for good with
`NoSuchPool`. Naming the pool with `--model` was refused.

**Cause.** The start asked only the newest version for its pools, and so did `stoker check`.

**Fix.** Both use `admin.pools_of`, which asks every version that the app serves. **Cost:** a pool needs a server for as long as a version in `previous` names it.

**Test.** `test_a_pool_that_only_the_previous_version_uses_is_still_served` in `tests/cluster/test_folders.py`.
