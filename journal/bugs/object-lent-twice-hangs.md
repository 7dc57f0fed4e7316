# An object that was lent twice hung its borrower

**Who found it.** A tester of objects and values.

**How it showed.** A child got one object in two parameters. A read overtook a write, which was then sent again for ever.

**Cause.** Each parameter made a handle with a queue of its own.

**Fix.** From rules 5, a run has one handle for each object.

**Cost.** None.

**Test.** `tests/host/test_unsaved_state.py`.
