# A node runs the release that it started with

## The problem

A node keeps a copy of its code, so that a release which is copied in does not mix with the old one. But tools also write code and import it, and they want the new file. 0.4.0 guessed who had written a file. It had an audit hook, a wrapper on `os.open`, a reader of bytecode, a parser of command lines with globs, and marks that nodes shared through two folders. Each fix in `bugs/` added a guess, and two known tests still wanted opposite answers for the same disk. Either wrong guess was silent.

## The rule

A tool's import of a module that differs from the node's copy is an `ImportError` that names the file, whoever wrote it. An older session parks.

| option | outcome |
|---|---|
| Guess better | Only the kernel knows the writer, and fanotify tells only root |
| Always serve the copy | A tool that has written a module silently runs the old one |
| Keep digests only, and refuse every difference | Weighed, not built. It would also delete the patches to finders and most of `copies.py`. But a host that loses its forker after a copy would end, a sandbox whose workers each run the import would stop, and a deleted release would fail. All are fixed bugs |
| Keep the copies, and refuse only in tools | Chosen |

Agents get the copy and no error, since an error that depends on the disk would differ in a replay. A deleted file is served too, or removing an old release's folder would fail calls. Stoker's own modules are served, since the worker imports those and not the tool.

The copy is now taken after the first import, as hosts already did. That is how an import can generate its modules with no guess. The price is that a release which is copied in during that import can mix, as in any Python program.

`pkgutil` had no silent answer either. A listing from the copy hides a tool's new plug-in, and one from the disk admits a new release's. It raises the same error.

## Data files

A later run of the import was refused changed data only if code had changed too. Now any change counts. An app that reads its own state from beside its code, and whose workers each run the import, must move that file. Hosts are not checked, because an audit hook cannot be removed and would be on every step's path.

## Tokens

`up` and `dev` restart their nodes for a change of tokens. Each node kept its copies on disk for that, which did not cover data. Now the command keeps one copy, locked, and the change is refused while the disk differs from it. `stoker token` reads that copy itself: if only the running command refused, the operator would hold a token and believe an open cluster closed. A revocation that is refused stops the nodes.

The price is that editing any source in the app's folders, even a client's script, needs a restart before the next token. Nothing shows which files a tool will import.

## A deleted environment

A node that had lost its last forker tried for ever to start an interpreter that was gone. Sandboxes and hosts now exit and say so, and their service manager starts the new release.

## What it gained

`edits.py`, `marks.py` and `keeping.py` are gone, 282 lines. A call no longer sets a context variable for them, and a tool's `open` and subprocesses are no longer inspected. The time saved was not measured.

## What is copied, and what is checked

The release is the code that is on disk when the node has first imported the app, including any that the import generates. The node copies it then:

- the source in the app's folders. These are the app's own, the working directory, each editable install, and the others on `sys.path`. The search stops at a virtual environment, and below two folders in a row with no code
- the whole of any other package, such as an installed library, when the node first imports from it

Agents always import from that copy, and so does any later run of the app's import. Import hooks work on it, and `inspect` and tracebacks show it. A tool may have written a file in order to run it, so it never gets old code in place of new:

| a tool imports a module whose file | what it gets |
|---|---|
| is unchanged, or has been deleted | The release's module |
| has changed, whoever changed it | An `ImportError` that names the file. A session that began on 0.4.0 or earlier parks instead |
| is no part of the release | What is on disk. But `pkgutil` raises the same error if it would list a new module in one of the release's folders |

So if you copy a release over the old one, or upgrade a library in place, imports inside tools can fail until the node restarts. Compiled code is not copied, so a change to it is an `ImportError` for agents too.

A tool that runs generated code should write it to a new file outside the app's folders, such as in a temporary folder.

Data files are not copied either. A sandbox runs the app's import again if each worker needs its own, or if the process that forks workers is lost. If that run reads a file in the app's folders
which has changed, the sandbox starts no more workers, and `stoker status` asks you to restart it. So keep files that change outside those folders. The size and the first MiB are compared.

Nothing checks what a tool or its programs read during a call, which includes the children of `multiprocessing` unless they are forked. Nor is the data checked when a host imports the app again, after losing the process that forks its workers. A folder for each release covers both.

A sandbox keeps a copy of the process that forks workers, to replace it. If a node's virtual environment has been deleted and it has no such process left, it exits and says why.
