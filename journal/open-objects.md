# Open bugs in the state of objects

Each has a test in `tests/known/test_objects.py`.

## What a library keeps for itself

A type that `mimetypes.add_type` registers, or a cookie that a client stores, is lost at a restore.

The attempt was to compare the globals of every library, by identity and length. With httpx imported that is about 10,000 variables. `add_type` changed `mimetypes._db` and its four tables. But `mimetypes.init()` with a lookup changed the same five, and `re.match`, `tempfile.gettempdir` and parsing one URL each changed a global too. Nothing in a change says whether it is a cache. Refusing them all refuses nearly every method. Saving them all would write one release's private state into another's, and cannot reach what C keeps. So a fix needs knowledge of each library, which SQLite now has. Cookies are left alone on purpose: many servers set one on every reply, so refusing them would stop ordinary clients, and saving them would put logins in the ledger.

## A function of an SQLite connection

One that a method creates is missing after a restore, and its next use fails with "no such function". SQLite lists its name, but Python gives no way to get the callable. Refusing it would refuse a method that creates it before each use, which works.

## A resource that a global object opens once

`STORE.start()` sets `self.log = open(...)`, and `STORE.log` is `None` after a restore. Globals and containers are refused where the code shows that nothing opens them again. For an object the same rule would refuse `DB.connect(); DB.query()` in every call, which is common and works: the two calls are in a third function, by way of names that any class may have.

Two other fixes were weighed. Putting a stand-in that fails on use in the restored variable breaks every guard that tests for `None`. Failing a call that reads the missing variable fails an ordinary `if client: client.close()`, and does so for good.

## A header that is set in the call that reopens a client

A client is watched from the end of the block that makes it, and blocks are traced only until their variable is first filled. A second client in a dict, or one that replaces a closed one, is first watched when its call ends. Tracing for good would slow every call of every app that has such a client.

## Text that is read from a file on first use

Plain words are saved (`bug-text-read-on-first-use-differs.md`). Text with a code, a setting or a secret's name in it is read again, and may differ. A token must stay out of the ledger, and its rotation must not fail a restore, which rules out a digest. Such text belongs on `self` if it must stay the same.

## An `__init__` of format 2 whose helper loads late

The trial goes on past an effect only while a running function names something more to load. A helper that it has yet to call is not read. Going on to the end would repeat the effects of every `__init__` that begins with `load_dotenv()`, which is far more common.

## A passing change to a large global, with `shared=True`

A step does not compare a large variable unless async code changes it by name. `row = TABLE[9]; row["user"] = name`, a wait, and putting it back is therefore not seen. Comparing everything at each step made awaits time out (`bug-shared-awaits-compare-every-global.md`). Python 3.12's watchers of dicts could tell at no cost, but lists have none.
