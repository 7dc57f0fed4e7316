# A library whose files had only new metadata was refused

**Found by** a tester of deploys.

**How it showed.** `uv` linked a running node's libraries into the next release's environment. Every later import from them raised "has changed
since this node started", and sessions failed. `cp -al`, `chown` and a new distribution in a namespace package did the same.

**Cause.** Libraries were thought too large to copy, so a file's ctime stood in for its content.

**Fix.** Times are no longer used. A package's source is copied whole when the node first imports from it, so a library that is upgraded in place goes on
working as it was. Compiled code is known by its size and first 4 KiB, which hold the build's digest, and is refused only if those differ.

**Tests.** `test_a_library_whose_files_have_only_new_metadata_is_imported`, `test_a_library_is_never_half_upgraded`.

**Cost.** In one run, 5.3 MB and 40 ms of CPU for a sandbox with a small app, and 9 MB more for numpy. A node holds the copies once, not once a worker.

**Options that lost.** The mtime is new after `cp -r` of the same files. Digests would cost the same reads as copies, and could only refuse.
