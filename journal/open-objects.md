# Open bugs in the state of objects

Each has a test in `tests/known/test_objects.py`.

## What a library keeps for itself

A type that `mimetypes.add_type` registers, or a cookie of a client that is made on first use, is lost at a restore.

The attempt was to compare the globals of every library, by identity and length. With httpx imported that is about 10,000 variables. `add_type` changed `mimetypes._db` and its four tables. But `mimetypes.init()` with a lookup changed the same five, and `re.match`, `tempfile.gettempdir` and parsing one URL each changed a global too. Nothing in a change says whether it is a cache. Refusing them all refuses nearly every method. Saving them all would write one release's private state into another's, and cannot reach what C keeps. So a fix needs knowledge of each library, which SQLite now has.

The cookies of a client that the import made are saved (`bug-a-restore-logs-a-client-out.md`). Those that a server gives to a client made on first use are not. Many servers set one on every reply, so refusing them would stop ordinary clients. Giving them to the next client that the block makes was weighed and not built: a method that logs out with `CLIENT = None` changes nothing in a restored process, so the login would come back.

## A resource or an SQL function whose use cannot be seen

`bug-a-method-counts-on-an-earlier-call-s-resource.md` has the rule and its limit. Taking every attribute of the right name for a use would refuse an app whose store has a `get` wherever it calls `get` of a dict.

## Text that is read from a file on first use

Plain words are saved (`bug-text-read-on-first-use-differs.md`). Text with a code, a setting or a secret's name in it is read again, and may differ. A token must stay out of the ledger, and its rotation must not fail a restore, which rules out a digest. Such text belongs on `self` if it must stay the same.

## A passing change to a large global, with `shared=True`

A step does not compare a large variable unless async code changes it by name. It also compares what the waiting functions hold (`bug-a-neighbour-sees-a-changed-row.md`). A helper that changes a row through a local variable and returns, a wait, and another call of that helper are still not seen. Comparing everything at each step made awaits time out (`bug-shared-awaits-compare-every-global.md`). Python 3.12's watchers of dicts could tell at no cost, but lists have none.
