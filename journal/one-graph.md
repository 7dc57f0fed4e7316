# Snapshots as one graph

Snapshots used to guess. A search followed the names in methods' bytecode to find what could change, annotations said how to encode it, a second pass mended what the encoding had lost, and a deploy ran the statements of `__init__` that seemed to make a new attribute. A wrong guess was silent, and testers showed over a hundred forms of it. This entry describes what replaced that. Each bug has its own file in `bugs/`.

## The parts

- **The image** (`image.py`, `places.py`) is all that the import made, found by walking from the app's modules. Each thing has a path of names. After a call each place is compared with its first state, by identity and one level deep. No code is read to decide what to watch, except in libraries.
- **The graph** (`graph/`) holds the object and the changed places in one table of nodes. A value is its class, its raw attributes and the items of its built-in layout. Neither side recurses or runs the app's code, except `__hash__` and a new field's default.
- **Construction** (`construction.py`, `trial.py`, `source.py`) records which functions ran and which attributes they made. A restore does nothing more unless the app's files and those functions have both changed.
- **What is left out** (`resources.py`) still reads bytecode to find first-use blocks, but a block is now only a candidate. It is checked as it runs, and whatever is not excused is saved or refused.
- `format2/` is the old search and decoder, frozen. It is kept whole because an old key depends on the order of that search.

## Choices, and what was rejected

- **A value that the object shares with a global** is stored by path and by content. By path alone, a deploy that changed a price would change an item already bought. By content alone, restored in place, the object would undo the deploy's change to the table. So the restore binds it if the import made the same value, and otherwise gives the object its copy. With no deploy it is always bound, since an import may put a time or a process id in it.
- **A position is not a name.** A change to `ALL[0]` saves all of `ALL`, since a deploy may reorder it. The first version trusted positions when there had been no deploy. But an import may build a list from a set, in another order in each process, and the restore then overwrote the wrong item. A position is now only a hint, and the item's digest decides.
- **A class that is missing** becomes a `Lost`, which is saved again as it was. Failing the restore would have broken deploys that remove an attribute with its class, and dropping the value would lose it in a rolling deploy.
- **Sets** are still swapped for ordered ones. Refilling a built-in set in a fixed order looked enough, but its order also depends on hashes that differ between processes.
- **Walking into libraries' objects** was rejected. Their caches fill when they are read, and half of such a state is worse than none. They are compared as `copy` sees them, and a model only by its own numbers and sizes.
- **A one-time flag** cannot be both saved and left out. `library.configure()` must run again in a new process and `send_welcome()` must not. The audit hook tells them apart, and the second is refused.
- **An audit hook in every object's process** was rejected, since `id()` raises an audit event and the writer calls it for every node. The hook is installed only in a trial, and when a flag's block begins.
- `msgspec.Struct` has no `__new__` apart from its constructor, so one is allocated through the C API.

## Costs

Measured in one process on a busy machine, with Python 3.11.

| | |
|---|---|
| a call on a small object, with its snapshot | about 0.15 ms in its own process |
| a global of 12,000 records that no call changes | 0.3 s for each new process, and 50 ms a call |
| the same once one record has changed | 1.5 s a call, and a snapshot of 1.4 MB |

A shared worker compares the app's globals twice at each `await`.
