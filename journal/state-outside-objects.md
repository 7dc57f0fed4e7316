# State outside an object's attributes

## The problem

[Snapshots](whole-snapshots.md) held the class attributes and globals that a class's code names. A method could still change, with no error, things that a restore then lost: the environment, the working
directory, a seeded `random`, a global reached through `globals()`, a module that it was the first to import, a library's attribute, an enum member's value, one item of a global over 1 MiB, and a table in the call that loaded it.
A secret that a method read into a global went to the ledger.

## Two designs

**Always restore.** Run each call in a new fork of the untouched process, from the last snapshot. A warm object and a restored one then cannot differ, whatever a method touches, even inside a library.

**Watch and save.** Keep the warm process, and widen what is compared after each call.

`python -m experiments.state.call_costs` measures both, in microseconds of CPU for a call and its snapshot, on a busy machine where repeats differ by up to twice. The fork is a bare one. A real worker adds its loop and its lease, for about 9 ms in all.

| the method | before | watch and save | always restore |
|---|---|---|---|
| sets one attribute | 7 | 27 | 2,700 |
| names six libraries | 15 | 79 | 4,300 |
| names a global of 2,000 small dicts | 357 | 394 | 5,500 |
| names a global of 100,000 texts | 7 | 6,100 | 4,300 |
| loads a table on first use | 990 | 1,020 | 16,600 |
| computes | 560 | 600 | 5,500 |
| computes, and could reach a load that has yet to run | 590 | 1,880 | 5,600 |

We chose to watch. Always restoring is a hundred times dearer for an ordinary call, but its behaviour decided the matter. It saves nothing more: it only makes the loss happen at every call, so a program that calls `load_dotenv()` or
`logging.basicConfig()` in `__init__` breaks at its second call. It ends the servers and connections that the manual lets an object keep between calls, and it loads a lazily loaded model at every call.

## What is watched now

| kind | how |
|---|---|
| Settings of the process | One table in `objects/settings.py` says how each is read and set. The check of stateless workers uses it too. Only differences are saved, since nodes differ |
| Names that code works out | A function that names `globals`, `exec`, `getattr`, `sys.modules` or the like has the whole modules that it could reach watched |
| Late imports | A finder wraps the module's loader, and the search goes on as soon as the module has run. What the import changed counts as a first value, and a restore repeats the import |
| Libraries' attributes | Those that the app's code names are compared. A change is saved only if that code can have made it. Saving a library's own `inited = True` would skip its set-up after a restore |
| Enum members, and classes that only an annotation names | They are roots of the search |

## Large globals

Only a comparison of the whole can see that one item changed. `python experiments/state/large_tables.py`, with the memory that a forked worker stops sharing:

| way | 100,000 texts | 100,000 small dicts | misses |
|---|---|---|---|
| compare lengths, as before | nothing | nothing | any edit of the same length |
| compare each item's identity | 18 ms, 16 MB | 97 ms, 25 MB | nothing |
| hash its MessagePack | 3 ms, 2 MB | 7 ms, 2 MB | a list that became a tuple |
| hash what `marshal` writes (chosen) | 15 ms, 2 MB | 24 ms, 2 MB | a part replaced by another name for an equal part |

MessagePack runs first all the same, because `marshal` goes on after it meets a cycle and might never return. An array is hashed where it lies.
A table of records was first walked in Python, which took 4.0 s a call for 100,000 dataclasses on a busy machine. Hashing all the parts of one depth and type at once takes 0.4 to 0.5 s. Hashing what `pickle` writes took 0.25 s, but Stoker imports `pickle` nowhere. Records skip MessagePack, which writes a shared one once for each path to it,
and so never finished with a graph of dependencies. A table that holds a library's objects is still walked.
So a method that reads a large global is now slower by these amounts, and the manual says how to avoid that.

## A table in the call that loads it

`t = table(); t[k] = v` changes a table before the call's end, when we first looked at it. Following such names in the code would miss a change made by a library's function. Loading it twice to compare would repeat the load's effects.
So `objects/loads.py` traces the call until the loading block ends, and takes the fingerprint there. Tracing triples the time of pure Python code on 3.11, so it is on only in methods that can reach a block that has yet to run.
Under a debugger or a coverage tool, and in a thread that was started before the call, the fingerprint is still taken at the call's end.

## Secrets

No rule can tell every secret from state: a token that a service hands out may be a credential to fetch again, or the only handle on something that it made. Two rules lose nothing.
Text that is a secret of the node's environment is saved by name, since a new process has it too. A value that a block loads on first use, from no argument, state or chance, can be loaded again.
We apply the second to blocks that read the environment or a file, and to variables that are named like secrets. Anything else is saved, with a warning if its name suggests a secret.

We did not replace every value of the environment by its name. A list of visited hosts would then change when it was restored on another host. Nor do we undo a library's changes to the environment after each call,
which would break `load_dotenv()` behind `functools.cache`.

## Wrong guesses

- **That a library's variable is the app's doing if the app stores that name anywhere.** `self.inited = ...` or `vars(self)` beside `mimetypes.inited` saved the library's flag. Stores on `self` no longer count, and `setattr` counts only for the module that it is given.
- **That a library's object changes only if the app changes it.** SQLAlchemy fills in its tables and mapped classes at the first query, so any method that named a mapped class was refused. What a library's metaclass keeps in a class is now the library's own, as is an entry that hides a descriptor.
- **That a restored variable of the environment stays saved.** Stoker set it, Stoker is a library, and so the second restore lost it. Tests now restore twice.

## Left

What a library keeps behind its own functions is not saved: a decimal context that the import made, a logger's level, a session's headers. It cannot be told from the library's caches and pools, which must not be refused.
Only always restoring would make a warm object agree with a restored one there. Nor are these watched: a module that a method builds by hand, an attribute set on a library's function, and a variable with a name like `__doc__`.
