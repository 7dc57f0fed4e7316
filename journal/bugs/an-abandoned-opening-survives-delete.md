# An abandoned opening survives delete

**Who found it.** A tester of tenants and clients.

**How it showed.** A proxy's copy of an `open` landed between the last two requests of `delete()`, which returned while the session ran on.

**Cause.** The request that bars the id found a session of another generation, and its 404 was taken for success.

**Fix.** `delete()` looks once more after the bar, and deletes what it finds.

**Cost.** One more request when there is no session.

**Test.** `test_delete_removes_an_opening_that_lands_just_before_its_bar` in `tests/host/test_true_answers.py`.
