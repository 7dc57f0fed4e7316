# A failed session hangs a process pool

**Who found it.** A tester of tenants and clients.

**How it showed.** One `SessionFailed` in a worker hung a `multiprocessing.Pool`.

**Cause.** Unpickling calls an exception's class with its `args`, which do not fit that constructor or `PartialListing`'s.

**Fix.** Every `StokerError` is unpickled without its constructor.

**Cost.** None.

**Test.** `test_errors_survive_pickling` in `tests/client/test_new_tokens.py`.
