# Sessions drew the same random numbers

**Who found it.** A tester of the fixes to objects.

**How it showed.** With `random.seed(42)` at import, four sessions got one 64-bit id, also sessions that 0.5.0 had begun.

**Cause.** An earlier fix gave every worker the state that the import had left in `random`. Seeded numpy generators and `random.Random(42)` had always been copied in that way. In one Python process the sessions would have drawn different parts of one sequence.

**Fix.** A seed holds for the import alone. `random`'s own generator and a 128-bit numpy seed are new in every worker, as in 0.5.0. The others are renewed before a worker's first call of rules 5, so older sessions draw as they did. A plain class is still refused if it draws from one. Refusing tools too was rejected, since a sleep with jitter would then fail.

**Cost.** A table that each worker draws on first use from a seeded global now differs between workers, and must be drawn at import. An older session's tool that lands in a renewed worker gets new numbers. PyTorch's part has not been run.

**Test.** `test_objects_that_keep_their_process_draw_different_numbers` in `tests/sandbox/test_import_and_objects.py`, and `tests/sandbox/test_calls_apart.py`.
