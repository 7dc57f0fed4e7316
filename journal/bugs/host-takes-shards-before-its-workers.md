# A returning host took shards before its workers had loaded the app

**Found by** a tester of the core.

**How it showed.** With an app that takes 8 s to import, sessions that had already moved to healthy hosts paused again when the lost host came back, also in a drain done by the manual.

**Cause.** `/ready` waited for the workers, and the host's beats did not.

**Fix.** Both ask the same question now.

**Test.** `test_a_host_takes_no_shard_until_its_workers_have_loaded_the_app` in `tests/host/test_deploys.py`.
