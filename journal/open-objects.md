# Open bugs of objects and workspaces

Each has a test in `tests/known/test_open_objects.py`, unless its section names another file. The bugs that a change of design ended are in [an earlier entry](objects-before-state-was-self.md).

## What a library remembers

A plain class loses a library's private state after each call. Saving cookies was built and undone, as that entry tells. Refusing was tried in code last, and refuses every harmless call of the trial along with the harmful ones ([the results](private-state-of-libraries.md#refusing-every-change)). The same state lasts in a rehearsal and between shared objects, since those have one process. [A fork for each rehearsed call](rehearsals-share-a-process.md) was built, and broke mocks.

## A template for `mktemp` inside a script

A command line with `mktemp` [is now seen](bugs/a-template-for-mktemp-was-not-refused.md). What a script file runs is not, and its path looks like one that the app chose. Nothing more was tried.

## "Keep" work whose sandbox is lost before the save

No design closes this for a cancel. The host ends such a call without hearing from the sandbox, which may already be lost with the only copy. A call that raises or times out now [commits its work with its failure](a-failure-and-its-work.md).

## An import that runs again

An import that leaves a thread or a file open cannot be forked, so each worker runs its end again. Skipping its deletions would break the code after them. Refusing such an app would stop tools that work today. An import also runs at each start of any node, so one that resets data is unsafe whatever workers do. Nothing was tried in code.

## A running call sees a new volume late

Where mounts are private, the node passes a mount on after the kernel tells it. The kernel tells it only once the mount is done, and lets nobody delay that, so a gap is certain. New calls [wait for it](hidden-folders.md#mounts). Nothing more was tried. The test is in `tests/known/test_open_limits.py`.

## A name of letters from numpy

The check of the import [knows such a name by a word with a digit](bugs/tenants-shared-a-name-from-numpy.md). Counting every word that the source lacks would refuse labels that an import reads from its data, so that was not built.

## A password that reads as a port and a path

`http://me:1234/abcd@proxy` has the form of `http://shop:8080/ann@example.com`, so no rule on the text can tell them apart. [Blanking both](bugs/redaction-eats-a-tools-output.md) was built and undone. It [is now blanked](bugs/a-password-read-as-a-port-and-a-path.md) if a server's port or address follows, or if a variable of the environment is that URL. A bare name cannot count as a server, since `repo@main` is a common path. The test is in `tests/known/test_open_cluster.py`.

## An agent's globals reach other tenants

A worker for each tenant would close it. A worker of a framework holds about 13 MB, so 2,000 tenants would need 26 GB on each host. Comparing the globals after each turn would add work to every step, and would refuse caches and counters that work today. Neither was built. The test is in `tests/known/test_open_frameworks.py`.

## A lost class parks every call of some objects

[Reading an attribute](bugs/a-lost-class-parked-every-call.md) can be watched only in a plain `__dict__`. Other objects park as they load, since the alternative is a wrong answer from `is` or `isinstance`.

## The workspace's shell

The tests are in `tests/known/test_open_workspaces.py`. Nothing was tried in code for the last.

- **`$((1/0))` ends a command.** An interactive bash treats it just as it treats `${NAME:?}`, and only such a bash can give up a command and live on. So either both end the command or neither does, and going on past a missing variable [can delete files](bugs/the-shell-goes-on-past-an-unset-variable.md). Two ways round were tried on a bare bash 5.2. An `eval` around the statement contains both errors, and leaves the same `$?`, `PIPESTATUS`, `$_` and `ERR` trap, so the shell cannot decide afterwards. Wrapping only lines that have `$((` fails for `f $((1+1))`, where `f` has `cd ${NAME:?}`: plain bash stops there, and the wrapped line went on. Neither was kept.
- **The lines after a `source`, `eval`, `alias` or `shopt`** wait in a shell variable, so unsetting every variable ends the command, and `set -x` shows their text. Quoting each part inside the one before would need no variable, but its length would multiply with each part. That was not built.
- **`exec >log` lasts for one command.** Keeping it would hide the output of every later command from its agent. Bash parks its own three at 10 to 12 meanwhile, so those are put back too. The others [are kept](bugs/the-shell-forgot-descriptors-and-passed-errors.md).
