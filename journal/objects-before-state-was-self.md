# Bugs in the state of objects, before it was only `self`

These were open in release 0.4.0. [Another entry](open-objects.md) has those that are open now.

## What a library keeps for itself

A type that `mimetypes.add_type` registers, or a cookie that a client stores, is lost at a restore.

The attempt was to compare the globals of every library, by identity and length. With httpx imported that is about 10,000 variables. `add_type` changed `mimetypes._db` and its four tables. But `mimetypes.init()` with a lookup changed the same five, and `re.match`, `tempfile.gettempdir` and parsing one URL each changed a global too. Nothing in a change says whether it is a cache. Refusing them all refuses nearly every method. Saving them all would write one release's private state into another's, and cannot reach what C keeps. So a fix needs knowledge of each library, which SQLite now has.

Saving cookies was built and undone. Each cookie of Python's jar became a variable, and a method's login through an httpx or requests client then survived a restore. But a tester showed two worse faults. A server's renewal of the node's own login was saved, and a restore wrote it over the new process's valid one. And a token that a first-use block read from a file into a jar reached the ledger. Nothing in a cookie says whether it is the object's or the node's. Many servers set one on every reply, so refusing them would stop ordinary clients.

## A resource or an SQL function that is made once

`STORE.start()` sets `self.log = open(...)`, and `STORE.log` is `None` after a restore. A function that a method gave an SQLite connection is missing likewise, and Python gives no way to get its callable.

So is one that a block opens under a flag whose default is in the class. Format 2 ran that block again. A fix was built and undone (`bugs/a-flag-with-a-class-s-default-hides-its-block.md`).

A refusal was built and undone. It followed each public method's bytecode, and refused if one could come to a use with no opening before or after. It passed 81 ordinary programs. But a tester's working apps had every call refused for a `health()` that asked whether the connection was open, a guarded rollback, or a ping in a `try`. The code does not show whether a missing resource matters to its reader. A stand-in that fails on use would break every guard that tests for `None`.

## Text that is read from a file on first use

Plain words are saved (`bugs/text-read-on-first-use-differs.md`). Text with a code, a setting or a secret's name in it is read again, and may differ. A token must stay out of the ledger, and its rotation must not fail a restore, which rules out a digest. Such text belongs on `self` if it must stay the same.

## A secret in a global that a method assigns

A file's secret has no name by which a restore could fetch it, as one of the environment has, and a service's token may be the object's own. Format 2 documents that both are saved. So only headers are compared with the files that calls have read (`bugs/logins-in-headers-reach-the-ledger.md`). Doing so for dicts was built and undone, since it refused a template named `reset_password` and a tokenizer's `eos_token`. Refusing every variable that is named like a secret would refuse the object's own tokens.

A configuration with a key in it is also saved if its block names a changed global that the import had filled, even through a helper that only logs. Format 2 kept some of those out. Refusing them would stop ordinary apps, and leaving them out would lose what a block takes from that global, so this was not attempted.

Storing the file's path in place of its text was weighed and not built. It would carry every login from a file that holds nothing else, even behind a test for its key. But an app may write each user's token to one path, and a restore would then silently give one user another's.

## A passing change to a large global, with `shared=True`

A step does not compare a large variable unless async code changes it by name. It also compares what the waiting functions hold (`bugs/a-neighbour-sees-a-changed-row.md`). A helper that changes a row through a local variable and returns, a wait, and another call of that helper are still not seen. Comparing everything at each step made awaits time out (`bugs/shared-awaits-compare-every-global.md`). Python 3.12's watchers of dicts could tell at no cost, but lists have none.

## First-use blocks that make a client or log in

A client cannot be saved, so the only alternative to making it again is a refusal. That is now given where only `__init__` reaches the block. Refusing more was built and undone, as told above. A block that reads `self` is too ordinary to refuse, and nothing shows whether what it read will change. A new token in place of a block's is taken for a renewal, since a login as another user looks the same. Format 2 has all of these losses too.

A login from a file behind a test for its key worked in format 2, which did not watch headers, and is now refused. We built a fix and undid it (2b59862). It took a test for a key as a first use. A login in `__init__` behind such a test then vanished, one user's key became another's when the file's name came from a global, and a secret whose path came from a setting reached the ledger. The later fix only narrows what is left out (`bugs/a-first-use-block-loses-state.md`), and we did not try this again.

A method that uses a login without coming to its block was at first always refused. A tester's `health()` and public helpers then failed, so that now happens only if no method both comes to the block and uses what it made. A `health()` cannot be told from a method that has forgotten to log in. Saving a configuration that such a method reads was also built and undone, since its block then never ran again, and lost its other effects. That still happens, as in format 2, to a block that reads the object's state.

If a block sets a header through a helper or from the environment, a change to it is refused only in the process where the block first ran. After a restore the header is there already, so the block is not seen to set it.

## Sessions of format 2

A restore repeats an `__init__` that loaded the environment, so one that empties a file loses what the methods wrote. Format 2 does the same, and stopping it broke live objects (`bugs/live-objects-change-at-an-upgrade.md`).

The helper that checked the changed tests found one form that format 2 does not have, on a real cluster. An old session makes an object after the upgrade, and its `__init__` reads a URL with a password from a file into `DATABASE_URL`. Format 2 knew a secret only by its name, so it saved that variable and did not repeat `__init__`. That form is fixed (`bugs/an-old-session-s-init-runs-again.md`).

An old session's login from a file is saved in the ledger, unless an ordinary first-use block sets it. Format 2 saved no headers. A fix was built and undone (`bugs/an-old-session-saves-a-login.md`). A refusal would stop live objects.

A tester also showed that such a session's block which logs in and empties a file runs again at each restore, where format 2 saved its flag and lost the login. Saving the flag would lose the login or store it, so no fix was tried.

## What else a saved guard's block did

A tester showed that a configuration whose block names a changed global, such as a log, is saved, so that the block's `load_dotenv()` or `mount` is not repeated. Format 2 loses them too. Before `bugs/a-first-use-block-loses-state.md` was fixed, format 3 ran most such blocks again or refused them.
We kept that fix. Without it, a block that reads the last caller silently takes another after a restore, which format 2 gets right. Nothing shows whether a library's call has left something behind, and no further fix was tried.

A service's token whose flag is reset is saved, since leaving out all that such a block gave lost data (`bugs/fixes-to-first-use-blocks-went-too-far.md`). Running that tester's programs as one app also showed that two blocks which each set an `auth` are refused, since each counts as other code that assigns that name. No fix was tried.

## A deploy of only a module that `__init__` imports

A restore knows of a deploy by the files that the app's import loaded. If only a module that `__init__` imports has changed, no trial runs, and the object lacks the new attribute. A second deploy is missed even if it changes other files, and the fix for that was undone. Format 2 misses it too. The fixer of `bugs/a-second-deploy-misses-a-late-helper.md` found this form.

Two fixes were weighed and not built. A digest of that module's file would change what is stored. A trial at every restore would run `__init__` where the manual promises that none of the app's code runs.

Such a module has not been imported when a restore compares the code, so an `__init__` that calls its code counts as changed by the first deploy. A tester showed that the trial then adds an attribute that `__init__` sets on a condition or deletes again, and that one which also writes a file has every call refused. Format 2 is right in these. Importing the module to compare it would run the app's code out of order, and no fix was tried.

## A flag with the name of another block's flag

A tester showed that `ORDER.ready = True` is lost if another class has a block under `if not self.ready` that opens a resource. Blocks know attributes by name alone. Format 2 loses it too, and no fix was tried.

## Variables that a method loads again

A tester showed three programs in which a method removes or replaces what `__init__` loaded, a later `load_dotenv` puts it back, and a restore loses it. Format 2 is right in them, since it repeats `__init__`. In two, a restore comes in between, and what a value once was is not in the snapshot. In the third, an import comes in between, and the settings that were saved for that import outlast it. Storing each value's standing would change the format, so no fix was tried.

A secret that a method reads from a file into the environment is refused, but not once `mock.patch.dict` has put it back, and a restore then loses it. That refusal was built and undone (`bugs/fixes-to-objects-broke-sound-programs.md`).

A variable that a module of the app loads when `__init__` imports it, and that a method deletes, comes back at a restore. The import is repeated, and the snapshot notes only deletions of the node's variables and of those that `__init__` itself set. The tester's programs showed this, and no fix was tried.

## A second value of a secret

A tester showed that a key which `load_dotenv(override=True)` puts in place of one that `__init__` loaded is saved if a method copies it to a global. The manual says that it is refused. Format 2 saves it too. `Secrets` knows one value for each name, and keeps the first. Keeping the last would expose copies of the first, so a fix needs several values for a name, and it would add refusals. No fix was tried. The same happens to a key that `__init__` loads in place of the node's.

## A secret that is swapped during an import, in an old session

A tester showed that a restore gives the temporary key if a method swaps one that `__init__` loaded, first imports a module of the app, and swaps it back by hand. The import is repeated with the settings that it saw. The key that was put back counts as loaded, so the snapshot lacks it, and after a spare `__init__` nothing undoes an import's settings. The fix of `bugs/a-variable-that-is-put-back-is-lost.md` caused this. Before it, the key that was put back was saved in the ledger. That fix stays, because it mends far commoner programs, and no patch was tried.

An old session also loses a secret that a method reads from a file into the environment, and gets what `__init__` left. Format 2 does the same. A new session is refused, but a refusal would stop live objects.

## A removed variable becomes an attribute

A tester showed this in a session that 0.3.0 began and the previous release last saved, for a class whose `__init__` sets nothing. A class variable that a deploy removes becomes an attribute named like `:Stats.hits`. The snapshot cannot tell that key from an attribute which format 1 saved under such a name. It is the cost of `bugs/an-upgrade-drops-oddly-named-attributes.md`, whose fix stays, since a lost attribute is worse than a spare one.

## A block with an effect that runs again

A tester showed that in an old session, a block behind a flag that writes a file or starts a process runs again at each restore, because its flag is left out. Format 2 did so too, except when the block named `stoker.step`, for a reason that was not established. So such a block ran once before the upgrade, and can empty its file at each restore after it.

A new session is refused such a block, unless it only writes to a file that the import opened, since Python has no audit event for a write. Format 2 repeats that too. Both were found too late to try a fix.

## Modules that `__init__` imports

The last tester of objects showed both on real processes. No fix was tried. The tests are in `tests/known/test_late_imports.py`.

- **A shared object loses what such a module set.** `Commons._importing` accepts what a late import sets, so the worker goes on sharing, but a shared object's snapshot records no imports. The previous release lost it too.
- **Each trial imports a large library anew.** With `import openai` in a changed `__init__`, that is about 3 s of CPU for each object. On one core, 24 objects woke in 80 s, and 44 all failed at `restore_timeout`. They took 10 and 15 s while [the node's own lock](bugs/a-trial-is-stopped-by-the-nodes-own-lock.md) stopped such trials at once. That fix stays, since the stop made every restore fail for a plain `load_dotenv()`.

All of these were ended by a change of design: see `state-is-self.md`. Their programs are now rows of `tests/workflow/test_objects.py` and its neighbours, by kind.
