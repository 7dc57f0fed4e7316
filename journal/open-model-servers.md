# Open bugs with model servers

Each has a test in `tests/known/test_engines.py`.

**A piece that a proxy drops from a stream, or repeats where pieces are not counted, is committed.**
`bug-a-proxy-repeats-a-piece.md` has what counts do show. For the rest no check is possible: the
faulty stream is, byte for byte, a sound stream of another reply. Only never streaming would close
it. Asking again whenever two pieces are equal would end everyday gateway streams, such as those
that hold "100", in an error.

**A request that also ends its session's host is tried for ever.** The host keeps a step's count of
crashes in memory, so a takeover resets it. A fix must store the count. None was tried.
