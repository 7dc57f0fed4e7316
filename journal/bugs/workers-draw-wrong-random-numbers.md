# Workers drew the wrong random numbers

**Who found it.** A tester of objects and values.

**How it showed.** After `numpy.random.seed(None)` every worker drew alike. `random.seed(42)` and a 128-bit numpy seed were thrown away.

**Cause.** Whether a generator had a seed was guessed from the seed's size, and Python reseeds its own generator in each fork.

**Fix.** The forker notes the calls of `seed`, and the bytes that the import draws from the system. PyTorch's default generator is renewed too, if its seed is of the size that PyTorch picks. That part has not been run against PyTorch.

**Cost.** From rules 5, a plain class that draws from `random` after the import has seeded it is refused, as documented.

**Test.** `tests/sandbox/test_calls_apart.py::test_only_unseeded_generators_differ_between_workers`.
