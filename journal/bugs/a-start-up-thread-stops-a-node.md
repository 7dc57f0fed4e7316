# A thread of `sitecustomize` stopped an unprivileged node

**Found by** a tester of sandboxes.

**How it showed.** With a `sitecustomize` that starts a thread, as tracing agents do, a sandbox exited with "unshare: Invalid argument", and a host answered 503.

**Cause.** The kernel gives no user namespace to a process with threads. The node's trial ran without `site`, so it passed.

**Fix.** Such a forker becomes `hiding.py`, with no `site`, which enters the namespace and runs the forker again. The right to mount passes through that `exec` as an ambient capability.

**Test.** `test_files_are_hidden_though_python_starts_with_a_thread`.

**Cost.** Such a forker starts Python twice more.

**Options that lost.** Starting with `-S` and calling `site.main()` later would pass `-S` on to the children of `multiprocessing`.
