# `stoker check` passed sizes that no node could use

**Who found it.** A tester of the operator's tools.

**How it showed.** With `quota_bytes = 5e14` the cluster never became ready, and from 2^63 - 1 its members exited. A tenant's name of 100,000 characters in the file tripped an assertion in the log, and its session gave no result.

**Cause.** The quota had only a lower bound. The stated limit on a tenant's name was checked in requests, and not in the file.

**Fix.** The file is refused above 16 TiB, and for a name of over 128 characters. The bound on the quota is an eighth of a process's usual address space, and was not found by measuring.

**Cost.** None in use. Other characters in a file's names are still accepted, since 0.5.0 served them.

**Test.** `test_sizes_that_no_node_could_use_are_refused` in `tests/cli/test_careful_commands.py`.
