# Workers drew the wrong random numbers

**Who found it.** A tester of objects and values.

**How it showed.** After `numpy.random.seed(None)` every worker drew alike. `random.seed(42)` and a 128-bit numpy seed were thrown away.

**Cause.** Whether a generator had a seed was guessed from the seed's size, and Python reseeds its own generator in each fork.

**Fix.** The forker notes the calls of `seed`. Keeping the other two seeds was tried, and undone because [sessions then drew the same numbers](sessions-draw-the-same-numbers.md). PyTorch's default generator is renewed too, if its seed is of the size that PyTorch picks. That part has not been run against PyTorch.

**Cost.** None.

**Test.** `tests/sandbox/test_calls_apart.py::test_workers_draw_different_numbers_whatever_the_seed`.

**Still open.** Release 0.5.0 said that only unseeded generators get new seeds, and the code now renews the seeded ones too. Both designs were built, and colliding ids were judged the worse. `test_a_worker_keeps_the_seed_that_the_import_gave` in `tests/known/test_sandboxes.py` shows what was given up.
