# Tenants shared names that the app's import had made

**Found by** a tester of stateful objects, and by the author of the first fix (`tenants-share-an-imports-folder.md`).

**How it showed.** A folder named from `random`, the time or the process id was the same for all tenants. So was `mkdtemp()`, if the cluster's file did not list them. Where the first fix did act, each new worker repeated the rest of the import, even one that emptied a folder.

**Cause.** The first fix wrapped four Python functions, so it missed those in C. It gave each worker its own value, which is too costly to do for every app, so it depended on the file's list.

**Fix.** A profile function watches the import until its first draw. Just before that, the forker leaves a copy of itself, the origin (`sandbox/worker/origin.py`), and goes on for the first tenant. For each later tenant, listed or not, the origin forks a forker that makes the draw anew and runs the rest. If a file or a thread is open at that moment, no copy can be made, and a later tenant's forker is a new interpreter.

At first any reading of the clock counted, and so did numpy's seeding. A tester of clients showed what a needless repeat costs: an import that made a generator and then emptied its scratch folder deleted a tool's files. Now a generator with a seed and numpy's seeding do not count, and the time or the process id counts only if it is found in a text or a path among the app's globals when the import ends.

**Rejected.** A whole import for each tenant, whatever the app does, needs no watching, but would load a large model once for each. Wrapping `time.time` misses `datetime.now`, and libraries keep the wrapper for good. Counting a library's calls of the clock would count every log line.

**Traps.** Python's `fork` gives `random` a new seed, which would have spoilt `random.seed(7)` before the draw. The origin's sockets free descriptor numbers that the search for hazards took for its own. The forker's own module is `__main__`, and its `getpid` was at first taken for the app's, which hung a forker that was starting again.

**Cost.** The import is profiled until its first draw by chance. In one run, importing httpx, pydantic, numpy and openai went from 1.1 s to 1.4 s, and a loop of a million calls from 0.24 s to 0.55 s. An app that draws runs the rest of its import once for each tenant, and has a process of that size for each.

**Still open.** What follows a true draw is repeated once for each tenant, even if it empties a folder; skipping the deletion would break the `mkdir` that follows.

**Tests:** `tests/sandbox/test_tenants_apart.py`. They replace `test_tenants_do_not_share_what_the_import_draws`, which asked for a value for each worker.
