# A backup replaced the cluster's file

**Who found it.** A tester of the operator's tools.

**How it showed.** `stoker backup cluster.toml cluster.toml` wrote the backup over the cluster's file. A slip could name the authority's key in the same way.

**Cause.** The command replaced any regular file, since a nightly job often reuses one name.

**Fix.** It replaces only an earlier backup or an empty file. A list of the cluster's own files would have missed those of another cluster.

**Cost.** A job that puts something else under the backup's name, as by encrypting it in place, must move that away first.

**Test.** `test_a_backup_replaces_no_other_kind_of_file` in `tests/cli/test_careful_commands.py`.
