# Snapshots that hold all of an object's state

## The problem

A snapshot held only the attributes of `self`. A list in the class body was shared by every object in a worker, so one user saw another's
lines, and it was empty after a restart. An unchanged set listed in another order after a restore. A restore skipped `__init__`, so an
attribute that a deploy added there failed every live session.

## Variables outside the object

`objects/variables.py` follows the names in the class's code to class attributes, default arguments, functions' attributes, closures and
globals, and notes their values before any of that code runs. After each call, those that differ join the snapshot. Unchanged ones do not,
so a deploy can still change a constant.

That is sound only where the process serves one object. In a shared one I considered swapping each object's values in and out around
every `await`, and dropped it: a thread or a child task would run with another object's values. So each object there gets its own copy of
the class attributes. A change through the class is undone, and every call that overlapped it is refused, since any of them may have seen it.

Globals have no answer that is always right, because a cache and a record look alike.

| option | what goes wrong |
|---|---|
| leave them, as before | a counter or a list is lost in silence |
| refuse any change | a client that is made on first use stops working |
| save all that can be saved | `_ready = True` is restored without its client, and a cached token is written to the ledger |
| save them, but for the idioms of clients and caches (the first version) | a record that is written in one of those idioms is lost in silence |
| save or refuse all but resources (chosen) | a cache is saved, which costs time, or refused, until it moves behind `functools.cache` |

The first version guessed wrongly in ordinary code. `if best is None or n > best: best = n` looked like a client made on first use, a
dict of dataclasses looked like a cache, and a hash or an XML element looked like a client because it has no `__eq__`. Each gave one
answer live and another after a restore. A refusal is seen in the first test, and a lost value only after a fault, so doubt now goes to data.

`objects/kinds.py` asks what a value is, and not how it was set: whether it holds a handle within its nearest 500 parts. Two things still
need the code, which `objects/setups.py` reads. The flag in `if not ready: client = connect(); ready = True` must be left out with its client.
And a model or table that is loaded on first use holds no handle, so it is left out only if its block takes no argument and no other code
visibly changes it. It is then watched like a global of the import, and a later change is saved or refused.

A bare flag around a library's `configure()` was at first saved, so a new process silently skipped that call, which broke programs that worked in 0.3.0. It is told from `if not greeted:` by what
the block does: if it only calls or sets things that no snapshot holds, and returns nothing, the flag is left out. A block that sends a greeting with no argument is so sent again after a restore, as in 0.3.0.
The environment, libraries' attributes and secrets came later: see [State outside an object's attributes](state-outside-objects.md).

A library used to be recognised by Python's own list of package folders. One that a `.pth` file adds was taken for the app's, and a method
that named a `requests` session and a metric then cost 2 to 3 ms a call. It now costs 9 to 18 µs.

A method's `functools.cache` cannot be read, so it is emptied after each call.

## The order of a set

`python experiments/state/set_order.py`, 2,000 sets of integers that have had items removed:

| restored from | lists as it did when saved | lists as the live set does after 5 more items |
|---|---|---|
| a list of its items, as before | 15% | 14% |
| the same, with the live set rebuilt after each call | 15% | 100% |
| a subclass that keeps its order (chosen) | 100% | 100% |

Rebuilding is the smallest change, but a method that lists a set and a later one that lists it again would disagree. It also depends on
hashes, and on Python 3.11 the hash of `None` is an address. The subclass needs no change to the stored form, which was already in order.

## An attribute that a deploy adds

Running `__init__` at every restore would repeat its side effects after every fault. Running it only when an attribute is missing repeats
them at each such deploy. So only the statements that make the new attribute are run, on a spare copy, and all of `__init__` is the last
resort. A snapshot now names the attributes that `__init__` can set but the object lacks, which tells a deleted one from a new one. For an
older snapshot, an attribute that some method deletes is taken as deleted.

## Cost

CPU time in the worker for one call and its snapshot, best of 5 runs on a busy machine:

| object | 0.3.0 | own process | shared |
|---|---|---|---|
| three small attributes | 7 µs | 10 to 14 µs | 10 to 14 µs |
| a set of 1,000 integers | 175 to 180 µs | 180 to 250 µs | 245 µs |
| reads a global table of 2,000 small dicts | 4.5 µs | 0.8 to 1.4 ms | 10 µs |

The search costs about 0.5 ms once in each process, and 8 to 16 ms with that table.

## What failed

- I first compared values by pickling them into a hash. The project forbids that module outright, so a walk replaced it.
- That walk took 7.5 ms a call for the table. Listing all its containers' items in one pass, and comparing those by identity, takes a sixth
  of that or less. A table that holds records is still walked.

## Left

If an attribute is a second name for a list deep inside an unchanged global, a restore parts the two.

An object that a method makes around a handle is left out whole, with any data beside the handle. A table under 64 KiB that is loaded on first use is in every snapshot.
