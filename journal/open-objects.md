# Open bugs in the state of objects

Each has a test in `tests/known/test_objects.py`.

## What a library keeps for itself

A type that `mimetypes.add_type` registers, or a cookie that a client stores, is lost at a restore.

The attempt was to compare the globals of every library, by identity and length. With httpx imported that is about 10,000 variables. `add_type` changed `mimetypes._db` and its four tables. But `mimetypes.init()` with a lookup changed the same five, and `re.match`, `tempfile.gettempdir` and parsing one URL each changed a global too. Nothing in a change says whether it is a cache. Refusing them all refuses nearly every method. Saving them all would write one release's private state into another's, and cannot reach what C keeps. So a fix needs knowledge of each library, which SQLite now has. Cookies are left alone on purpose: many servers set one on every reply, so refusing them would stop ordinary clients, and saving them would put logins in the ledger.

## A resource that is not opened again

`if first: LOG = open(...)` followed by a use of `LOG` in the same function is accepted, and `LOG` is `None` after a restore. So is a resource that is put in a container or in a global object's attribute once. Code that opens it on every call, or whenever it is missing, leaves the same variables behind, and only later calls differ.

Two fixes were weighed. Putting a stand-in that fails on use in the restored variable breaks every guard that tests for `None`. Failing a call that reads the missing variable fails an ordinary `if client: client.close()`, and does so for good. What can be seen from the code is refused: one function opens it without testing it, and another uses it.

## Text that is read from a file on first use

It is read again after a restore, and may differ. One program, `if T is None: T = open(path).read()`, needs opposite things for a contract's terms and for a token. The terms must be saved. The token must stay out of the ledger, and its rotation must not fail a restore, which rules out a digest. Only the variable's name could tell them apart, and a wrong guess would leak a secret. Text that must stay the same belongs on `self`.

## An `__init__` of format 2 that loads twice

If it loads variables, then uses the network or starts a process, and then loads more, an upgraded object lacks the later ones. The snapshot says only that something was loaded. Going on to the end would repeat the effects of every `__init__` that begins with `load_dotenv()`, which is far more common.

## A class's own bytes that look like format 1

If a session of rules 1 has them, and its `restore` writes a file, the trial in `bug-own-bytes-taken-for-format-1.md` is stopped, and the bytes count as Stoker's. Letting it write could give it Stoker's bytes to put in the object's files.

## Found by a tester of objects, with no fix tried yet

The causes are the tester's reading of the code.

| what happens | cause |
|---|---|
| With `shared=True`, one object's requests carry another's token | `setups.find` misses a value of `self` that reaches a first-use block through a local or a `ContextVar` |
| `umask` and `csv.field_size_limit` pass between shared objects | They are not among the watched settings |
| A header that is set in the call that makes a client is lost, or shared, unless the guard is a bare `is None` | The client is first watched at the end of the call, so the header is in the baseline |
| `client.auth` and an aiohttp session's header are lost. After a late import, `auth` makes each use fail after a restore | A value that cannot be saved is taken for the library's own. aiohttp keeps headers under another name |
| SQLite loses its rows behind a lone cursor or an authorizer that denies `PRAGMA`, and always its settings | The image does not follow `cursor.connection`, and `databases.read` suppresses errors and reads only contents |
| A deploy that renames a database's global hides its rows | They are saved under the global's name |
| A shared object's attribute parts from the global record that it names | The object is saved against an image of its class alone |
| A class is refused because it assigns an attribute with the name of one in a client (worked in format 2) | `Image._follow_names` goes by names, and `self.x += 1` counts as an assignment to something else |
| A shared object's awaits are slow enough to time out (worked in format 2) | `begin_step` and `end_step` each compare the whole image |
