# Open bugs of tools and deploys

Each has a test in `tests/known/test_sandboxes.py`. The options below were weighed, and not built.

## A program's write, or a release

A module that a program rewrote in an earlier call, and one that a release changed by itself, leave the same disk. Only the kernel knows the writer, and fanotify tells only root (`bug-generated-code-is-pinned.md`). The two tests want opposite answers for that one state.

## A repeated import that empties a folder

A tenant's own name needs the code after the draw to run again. Skipping that code's deletions would break what follows them, such as `mkdir`, `git clone`, `create table` or `bind`, and that tenant could then never be served.

## A number from numpy

Counting every draw would repeat the whole import for each tenant of any app that fits a model or makes weights there, with the harm above. So only names count (`bug-tenants-share-a-name-from-numpy-or-a-hash.md`).

## A replaced key, and a new volume

The kernel takes the cover off a file that is replaced, and nothing lets an ordinary user act in the same instant. inotify would only shorten the time. Covering the whole folder would end it, but the cluster's file usually lies beside the app, where tools write. A new volume has the same gap, since a mount cannot be made to wait for the node.

## The app's import in a host

A host needs the key, and imports the app in its own process. A cover cannot keep a process's memory from itself, so the fix is a host that never imports the app.

## Data files, and a deleted environment

See `bug-old-code-with-new-data.md` and `bug-a-deleted-environment-stops-a-node.md`.
