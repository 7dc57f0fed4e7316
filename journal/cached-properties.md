# A `cached_property` may not lose state

## The problem

When an object's state became `self` (`state-is-self.md`), a `cached_property` that was not data was dropped after each call, and the refusal of any other such value advised using one. Programs written as a newcomer would write them followed that advice. Three adds gave `[1, 1, 1]` for an SQLite database in memory and for a list of numpy rows, and a header on a client vanished. Release 0.4.0 had refused all three.

## Options

Only the last was built. The others were judged by reading.

| rule | loses in silence | a client in a `cached_property`, which 0.4.0's docs and messages advised |
|---|---|---|
| Drop whatever is not data | everything in it | works |
| Refuse whatever is not data | nothing | is always refused. Live sessions park, and `stoker upgrade check` cannot list them, since the value was never in a snapshot |
| Drop anything that has `close`, if its public attributes are unchanged | the rows of any library's store in memory | works |
| Drop only kinds whose state can be read, if it is unchanged | what an SDK or a connection keeps privately | works for HTTP clients, SQLite, locks and files |

The second is the simplest and the only one with no gap. We would have taken it but for 0.4.0's promise. The last keeps that promise for the common kinds, and refuses the rest with their fix. Its price is a list of four kinds, in `objects/resources.py`, which should not grow.

The comparison needs the resource as the property made it. Running the property again would repeat its effects, so its function is wrapped when the import is listed. A value that was assigned, or that was made in a thread without the call's context, has no such record and is refused. A library's own cached properties are still dropped, as its private state.

No release stored these values, so old snapshots open as before.

## What stays

An SDK's private cookies are not compared. A proxy may set one with any reply, so that would refuse a client in production which passed every test. Of an SQLite connection's pragmas, only `foreign_keys` is compared.

## The messages

One message had served every value that is not data, and told the owner of an array to make it at import. There are now three: for a client or other handle, for code with no name, and for the rest, which should be converted.

A parsed OpenAI message was refused "as holding a TypeVar". It needed no better message. The library leaves its own type variable as the argument of a generic model, and that has a name in a module, as a class does. It is now saved by that name.
