# A restore lost or changed what a first-use block had made

**Found by** a tester of stateful objects. The fixer found the last three forms by running 421 small programs, with and without restores, on this code and on 7b4c84e.

**How it showed.**

| form | on 7b4c84e |
|---|---|
| A block read a file and `USERS[-1]`, ran again after a restore, and took the next caller | right |
| An entry that only `__init__` or a `login` loaded was missing for a method that just read it | right for a dict that the import had filled, otherwise lost |
| A header that a method set was lost if a block set another | lost |
| A library's setting from a block was missing, or the block undid a later change to it | right |
| A call added to a global log, and so did a block, which then counted as having loaded all of it | kept, with the block's line twice |
| A model that was made from lazily made settings had every call refused after a restore | right |

**Cause.** Whatever a block had read was left out, on the assumption that the block would run again, in time, with the same result. A global that starts empty never counted as the object's state, until it was saved, when it always did. Headers were left out whole, by their name.

**Fix.** Less is left out. What a block has read is saved if the block names a global that the object has changed, or if a public method certainly can use it without coming to the block, and none comes to the block and then uses it (`bypass.py`). If it seems to hold a secret, the call is refused instead. Only the headers and settings that a block was seen to set count as the block's, and a later change to one is refused unless it is a new token. A global that only a block makes is not state.

**Wrong guesses.** Setting a header, `bool(CONFIG)`, and `if CONFIG is not None: ... else: load()` at first counted as uses, and refused working programs. Tests, changes and `close` no longer count. Reading httpx's `encoding` fixes it as ASCII, which broke a later header with an accent, so its bytes are read instead. The first version that landed missed a client that is used as `self.api`, and kept the changed globals alive until the next snapshot, which delayed their finalizers.

A tester of that version found three new faults. One method that skipped the block was enough, so a `health()` or a public helper made working apps refused, or stored a configuration's `api_keys`. Blocks' headers were followed only under rules 3, so an old session's login was saved. And `CONFIG or {}` counted as a mere test. All three are fixed. Many programs in one app then showed that a block's login was refused if another client's came from a file, and so was one that a helper's helper read, or whose flag a method reset. The tester last showed that saving a configuration which is its block's guard lost all else that the block does, such as `load_dotenv()`. So a skipped block now causes a save only if no method reaches it, and an `auth` that such a block gives is refused.

**Cost.** New refusals, each with a step in the changelog. One hits programs that a restore did not harm: a secret's block that names a changing global without depending on it. A saved configuration no longer follows its file.

**Tests:** `tests/workflow/test_first_use.py`.
