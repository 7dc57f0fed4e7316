# Open bugs of tools and deploys

Only the app's import in a host is still open, with a test in `tests/known/test_sandboxes.py`. What is left of names from numpy and of new volumes is in [another entry](open-objects.md). An option was only weighed unless its section says that it was built.

Five of the tests were also run on 7b4c84e. A module that a program rewrites, and an import that empties a folder, worked there: each is the price of a fix, for mixed releases and for names that tenants shared. The data file, the late module and the number from numpy fail there too.

## A program's write, or a release

A module that a program rewrote in an earlier call, and one that a release changed by itself, leave the same disk. Only the kernel knows the writer, and fanotify tells only root (`bugs/generated-code-is-pinned.md`). The two tests want opposite answers for that one state.

Settled: both are refused (`releases.md`).

## A repeated import that empties a folder

A tenant's own name needs the code after the draw to run again. Skipping that code's deletions would break what follows them, such as `mkdir`, `git clone`, `create table` or `bind`, and that tenant could then never be served.

Settled: the import is never repeated for a tenant (`workers-and-tenants.md`).

## A name from numpy, a hash or a library

A rule was built and undone. It counted a hash after a reading of the clock, a library's use of `random`, and a generator of numpy that had moved, if some name had a word that the source did not. That kept six kinds of name apart. But a tester's import read the time, hashed its prompt and emptied a fixed folder, and a second tenant's first call then deleted the first one's files. Only following values could tell the two apart.

Settled as a limit: whatever the import makes is common to all tenants, and the manual lists what the check sees (`workers-and-tenants.md`).

## A replaced key, and a new volume

The kernel takes the cover off a file that is replaced, and nothing lets an ordinary user act in the same instant. inotify would only shorten the time. Covering the whole folder would end it, but the cluster's file usually lies beside the app, where tools write. A new volume has the same gap, since a mount cannot be made to wait for the node.

Settled: whole folders are covered, and calls wait for a new mount (`hidden-folders.md`).

## The app's import in a host

A host needs the key, and imports the app in its own process. A cover cannot keep a process's memory from itself, so the fix is a host that never imports the app.

## Data files, and a deleted environment

See `bugs/old-code-with-new-data.md` and `bugs/a-deleted-environment-stops-a-node.md`.

Settled: a sandbox refuses any changed data that its import reads, and a node that can start no forker exits (`releases.md`).
