# During a rolling deploy, new sessions opened on a retired version

**Found by** a tester of the operator's tools.

**How it showed.** Version 3 was rolled out over version 2 with `previous=[v1, v2]`. Until the last node had it, new sessions ran version 1, and kept it for life.

**Cause.** The host took the first version in its list that all nodes had. That assumed that `previous` is newest first, which nothing says.

**Fix.** A version that some node runs as its own comes before one that is only ever in `previous`. **Cost:** none.

**Test.** `test_during_a_deploy_new_sessions_run_the_version_that_it_replaces` in `tests/host/test_absent_nodes.py`.
