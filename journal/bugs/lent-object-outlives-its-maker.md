# A lent object outlived the agent that made it

**Who found it.** A tester of objects and values.

**How it showed.** After a host's restart, an object that only children had called kept its port when its maker restarted.

**Cause.** A host learnt of an agent's objects only from replayed calls, and ended children are not replayed.

**Fix.** An agent also starts with the objects that the history says it has lent.

**Cost.** None.

**Test.** `tests/host/test_unsaved_state.py`.
