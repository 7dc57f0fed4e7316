# An upgrade strands a move that was under way

**Who found it.** A fixer who read the code.

**How it showed.** If 0.5.0 had begun to import a shard when it was stopped for the upgrade, the import could be neither finished nor given up. A shard that had been sealed served nowhere.

**Cause.** The guards on the importing head were made by encoding it again, which gives the new format's bytes.

**Fix.** They use the bytes that were read.

**Cost.** One read before an import is given up.

**Test.** `test_an_import_that_an_earlier_release_began_is_finished_or_given_up` in `tests/cells/test_old_heads.py`.
