# A directory's save dropped extended attributes

**Who found it.** A reviewer of the manual's limits.

**How it showed.** What a call had set with `setfattr` was gone after a move, and stayed after a rollback.

**Cause.** A layer had no place for them.

**Fix.** Each file and folder is saved with its `user.` attributes. The others, such as security labels and access lists, name things of one machine, as owners do.

**Cost.** Each changed path is opened once more. Manifests have format 5. A directory that has attributes cannot be restored on a file system without them, so its session moves or parks. One layer may hold 64 MiB of them.

**Test.** `test_random_edits_failures_and_restores_agree_with_a_model` now sets, removes and compares them.
