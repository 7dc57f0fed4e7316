# A node mixed two releases, or ended, once new code was copied in

**Found by** a tester who deployed as a new user would, and a tester of the operator's tools.

**How it showed.** An app opened SQLite at import. After a release was copied over it, a sandbox that had not been restarted committed
"120000 cents", where both releases say 1200. A host whose forker was killed after such a copy exited.

**Cause.** A node read the app from disk more than once: each worker ran the part of the import that cannot be shared, a module imported in a
function was read when first needed, and a new forker read everything. Hosts pinned a late module only when some worker first saw it, which
may be after the deploy.

**Fix.** `workflow/sources.py`, in both forkers. The node keeps a file in memory. The first forker copies the app's source into it before
loading anything, and the import system finds and reads modules there, even if their folder is gone. Libraries' modules are copied when first
imported. A library's module that changed before that, and changed compiled code, raise `ImportError`. What a tool loads by path, reloads or
finds in a folder that it adds is read from disk, or a coding agent would run stale code with no deploy at all.

**Tests.** `sandbox/test_deploys.py`; `test_a_new_forker_loads_the_code_that_the_host_started_with`.

**Cost.** A node holds one copy of the app's source and of every library module that it imports, and reads each source file at import even
when its bytecode is cached. Not measured.

**What went wrong on the way.** Pinning in `FileFinder.find_spec` was not enough for a deleted release, since Python makes no finder for a
folder that is gone. That took a path hook. Replaced compiled code got through at first, because its package, being pinned, had never been
noted as older than the node.

The way of pinning was later replaced: see pinning-replaces-loaders.md.

**Still open.** Data files, and programs that a tool starts, are read from disk (`known/test_sandboxes.py`). Pinning every file that an import
opens would also pin its databases and rotated credentials, so it was not tried.
