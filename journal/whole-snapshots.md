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
| save them, but for the idioms of clients and caches (chosen) | a record that is written in one of those idioms is not saved |

The manual lists the idioms. A method's `functools.cache` cannot be read, so it is emptied after each call.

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
