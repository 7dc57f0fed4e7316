# An `__init__` that imported a library could not be restored

**Who found it.** A tester of stateful objects.

**How it showed.** `__init__` did `from dotenv import load_dotenv; load_dotenv()`. After its sandbox restarted, every call failed with "the object needs API_KEY in its environment, and `__init__` changes a file before it loads that". An attribute that a deploy added was refused in the same way. The previous release ran both.

**Cause.** A restore runs `__init__` in a trial, which is stopped at its first effect on the world. On the first import of a library, the node copies that library's source into its store, under `fcntl.lockf`. The trial took Stoker's own lock for the app's effect. The tests imported only modules that the node had already copied.

A second fault lay behind it. A trial's descriptors can only read, so the store's exclusive lock would fail with `EBADF`, and that too ends a trial.

**The same mistake elsewhere.** The count of effects in a first-use block uses the same listener, so a late import there passed for an effect as well.

**Fix.** What the store does is no effect of the app, as was already so for Python's own cache of bytecode. The store reads under a shared lock, and a process whose descriptor only reads goes on without adding to it.

**What the fix broke.** Two testers found that an `__init__` with `import openai` then took minutes after a deploy, and failed at `restore_timeout`. A trial could not record that it had copied a package, so it read the whole package again for each of its modules. The first test used a library of three files. A process now remembers which folders it has walked (`test_a_package_is_walked_once_even_if_it_cannot_be_stored`).

**Cost.** A library that a trial is first to import is read from disk, and is copied when a worker itself imports it.

**Test.** `test_the_node_s_copying_of_a_library_is_no_effect_of_the_init_that_imports_it`.
