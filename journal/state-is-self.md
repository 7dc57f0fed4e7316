# An object's state is `self`

## The problem

Release 0.4.0 promised that whatever a method changes is saved or refused. Keeping that promise took 8,344 lines, which walked the heap, read bytecode to find "first-use blocks", guessed secrets from their names, and ran `__init__` again in a trial process after a deploy. Its README still listed 23 open bugs of objects. Most lost data, stored a secret or answered wrongly, and only after a fault. Several had been made by the fix of another (`objects-before-state-was-self.md`), so the design was the fault.

## Options

A prototype ran 112 programs, most of them written to misuse globals, under three designs. Eight more missed an added attribute loudly in each, and three or four gave no verdict.

| design | changed silently by a fault | steady, but not as in plain Python | refused | as in plain Python |
|---|---|---|---|---|
| Keep the process, and check | 8 | 0 | 70 | 23 |
| A fork for each call, with no check | 1 | 58 | 6 | 35 |
| A fork and the check | 0 | 8 | 70 | 23 |

So the fork by itself is what makes faults harmless, and the check by itself is what tells the programmer. We took both. Since nothing is saved from what the check sees, it need not be exact.

## What it costs

`python experiments/state/checked_calls.py` gives the CPU time of a call with its check and snapshot, in microseconds. It leaves out the fork, which is the larger cost for a plain class. Both releases ran twice, alternately, on a busy machine.

| | worker | 0.4.0 | now |
|---|---|---|---|
| Two attributes | own | 67, 66 | 95, 126 |
| | shared | 69, 94 | 68, 80 |
| A logger and two clients in globals | own | 58, 110 | 203, 147 |
| | shared | 126, 149 | 109, 210 |
| 1,000 records in a global | own | 2,513, 1,852 | 343, 345 |
| | shared | 1,377, 1,631 | 418, 477 |
| 1,000 records on `self` | own | 6,658, 6,158 | 15,761, 14,596 |
| | shared | 4,528, 5,994 | 18,795, 15,826 |

Comparing `gc.get_referents` of all containers at once, by identity, makes a large global three to seven times cheaper. A shared worker now pays that at every `await`, and not once for a call. Rebuilding the object for each call makes a large `self` two to four times dearer. That buys a reader whose flaws show without a fault.

## Where the build left the plan

- **Temporary files.** The plan gave each call its own `TMPDIR`, and refused a snapshot that named it. That would silently lose the files of a program that works out `gettempdir() / step().object` in each call, and refuse a log that quotes a folder which is gone. Python announces `mkdtemp` and `mkstemp` to audit hooks, so a snapshot is refused if it names such a path that still exists. This also works in a rehearsal. It does not see the program `mktemp`.
- **Threads, tasks and timers** of the app's code are refused like programs. They went on in 0.4.0, and would now die in silence. A library's are left alone, since clients keep idle ones.
- **`adopt` runs for every older object**, and not only for one with state outside itself. One that has not yet touched the global needs the new attribute just as much.
- **Digests of constructors are kept for each class on `self`**, so that a helper's added attribute parks too. They are never renewed, since the attribute may be missed many calls later.
- **A rehearsal does not fork.** Tests count on stubs, mocks and the virtual clock in their own process. It compares around each step, blames a method only for its own, undoes a refused change, and hides the globals that tools have assigned. Without the last two, a client made on first use passed every rehearsal but the first.

## Wrong guesses

- The first digest covered only the names that `__init__` uses. A deploy that made a conditional assignment unconditional then gave a committed `AttributeError`. It now covers the bytecode too.
- An iterator's position was read from `repr`, `length_hint` and its referents. `itertools.cycle`, `csv.reader` and an async generator then gave their first item in every call, where 0.4.0 had refused them. The bytes of the iterator's own memory cover all three.
- The list of the import began at the top package, to catch relative imports in methods. For a class in this repository's tests that was every test module, and one test took over 200 s. It now follows only the names that the code uses.
- The first test of random programs under crashes passed even without the fork. About half its calls failed on purpose, and each failure already ends the process. With one failing call in 17, five of its six seeds fail without the fork.
- `sys._current_frames()` in a local variable made a cycle that kept the object alive, so a file in a `cached_property` was never flushed. Such files are now flushed outright.

## What stays

A library's private state ends with each call, with no error: cookies, a private counter in its object, a hash, a `functools.cache`. The answer is the same with and without a fault, but it is not plain Python's.

Two parts of this design changed later: `cached-properties.md` and `rehearsals-share-a-process.md`.
