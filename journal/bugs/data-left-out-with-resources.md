# Data was left out of a snapshot because it stood near a resource or a flag

**Found by** testers of objects.

**How it showed.** A counter beside a lock began again. `if not LINES: _log = open(...)` dropped `LINES`. A welcome behind a one-time flag was sent twice, and `_order_key` was taken for a secret, so a second order was inserted. A library's callable object lost its count.

**Cause.** Whatever held a resource, or was named in a block that made one, was left out. Nothing checked that it would come back the same.

**Fix.** Only a bare resource is left out without proof. What a block loads is left out only if the block read nothing of the object's and the value has not changed since; a table's digest is checked when it is loaded again. A flag whose block acts outside the process is refused, as is data beside a resource, and a global that only `__init__` opens. Small objects that are made on first use are now simply saved.

What is still open is in `objects-before-state-was-self.md`.

**Cost.** Such programs get a refusal under rules 3. A large library object that fills a cache of its own, such as a Pygments formatter, may be refused too. Every call is traced until all first-use blocks of the app have run, and not only the calls that seemed to reach one.

**Tests:** `tests/workflow/test_whole_objects.py`, `tests/workflow/test_resources.py`.
