# A backup replaced the cluster's file

**Who found it.** A tester of the operator's tools.

**How it showed.** `stoker backup cluster.toml cluster.toml` wrote the backup over the cluster's file.

**Cause.** A backup replaces its target, so that a job can refresh one file.

**Fix.** The command refuses a target that is the cluster's file.

**Cost.** None. Any other file is still replaced.

**Test.** `test_a_backup_does_not_replace_the_clusters_file` in `tests/cli/test_arguments.py`.
