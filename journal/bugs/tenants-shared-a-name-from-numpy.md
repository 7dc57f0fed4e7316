# Tenants shared a name that numpy drew at import

**Who found it.** A tester of the check of the import.

**How it showed.** With `NAME = f"job-{numpy.random.default_rng().random()}"`, two tenants' tools had the same folder, and nothing refused that.

**Cause.** The check follows Python's calls, and numpy's generators are compiled.

**Fix.** The check looks at what the import has left. It refuses if a generator with no seed has moved or has been dropped, and a module that uses `numpy.random` has a short text or a path with a number of four digits, or a word that mixes letters and digits, that is not in the source, the environment or the files that the import read. Refusing every unseeded draw would be simpler, but would stop apps that only make random weights. An earlier rule of this kind was undone because a false alarm repeated the import. It is now only a refusal, which names the variable.

A tester showed that my first version refused a seeded `RandomState`, which takes a seed from the system before its own, and a model's name from a file of settings. Another showed that the second missed every dropped generator in a module that names `RandomState`, and refused labels such as `class7` and `float64`.

**Cost.** A module that draws such data and also makes an unrelated name, such as a digest, needs `tenants_share_import=True`. A drawn name with no digit, or only a short number, is still [not seen](../open-objects.md).

**Test.** `test_a_name_from_numpy_is_refused_too` in `tests/sandbox/test_tenants_apart.py`, and the imports there that must pass.
