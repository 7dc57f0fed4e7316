# A seed at import repeated every draw

With `numpy.random.seed(0)` at import, `numpy.random.randint(1000)` in a plain class's method gave 684 in every call. 0.4.0 gave 684, 559 and 629. Each call is a new fork, and the check missed the generator because a library holds it.

A new seed for each fork would have ignored the user's seed in silence. So the call is refused, like one that draws from a generator in a global. The forker already looked for generators of `random` and numpy, to renew those with no seed. It now hands the others to the check, which has nothing to read if there are none. Tools are not checked, since their worker lives on.

Two first attempts were wrong:

- The message said to keep a `default_rng(seed)` on `self`. A test of that advice showed that it cannot be saved.
- `rehearse` asked at each call whether numpy had been seeded, and so took an earlier call's `numpy.random.seed()` for the import's. It now asks when the class is declared.

A generator of any other kind that a library holds, such as PyTorch's, is not seen.
