# A host imported the app in its own process

**The problem.** A node's key and the cluster's file were hidden from tools and agents, but the app's import also ran in each host's own process, where it could read them. It could also change the host's signals, folder or logging, and its libraries filled the host's heap.

**Fix.** A host needs only names, versions, a digest and which agents are heavy. The process that forks its workers now starts first, and writes those to a file. So a host's start runs one import where it ran two, and the host and its workers cannot have read different code. `up` and `dev` make their own import in a child, which has the same folders hidden.

A separate process that only describes the app would have been a smaller change, but kept the second import and the gap between the two.

**Beside it.** Importing `stoker.App` patched `asyncio.Queue` for the whole process, which took a put and a get from 0.67 to 1.5 µs in an earlier review. The patch is now installed with a process's first agent, so hosts, sandboxes' workers and clients are spared it.

**What is left.** The forker keeps the right to mount until it has forked, because it must cover the folders again after each new mount. So hostile code in the import could take a cover off. `stoker check`, `init`, `token` and `upgrade check` import the app with the operator's rights. The known issues say both.

**Tests.** The last four of `tests/cluster/test_private_files.py`. They replace a test of which release a host's own late imports got.
