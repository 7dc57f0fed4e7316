# Two objects drew the same number, depending on where the import was forked

**How it showed.** `test_objects_that_keep_their_process_draw_different_numbers` failed once on a busy machine, with an import that leaves a thread, and passed six times alone.

**Cause.** With such an import the forker forks at the last statement that it found safe. It looks only every 20 ms, so that place depends on timing. A worker renews the generators that the forker had seen with a seed, and those that it finds in its own heap. The forker's heap is frozen, so the worker cannot find those. Two places left a generator in neither list:

- After `numpy.random` was imported and before the app seeded it. The forker took it for unseeded and renewed it at the fork, and the rest of the import then seeded it in each worker. A `random.Random()` that is seeded later went the same way.
- Inside numpy's own import, when its generator existed but `numpy.random.BitGenerator` did not yet. No seed was needed for this one.

**Fix.** Before its first call a worker renews every generator that the forker had, with a seed or not. The forker looks numpy's classes up in the modules that define them.

**Found beside it.** `RandomState` draws normals in pairs. After an import that drew an odd number, each worker's first `numpy.random.normal()` was the same spare one, whatever its new seed. The spare is now dropped.

**Test.** `test_objects_draw_different_numbers_wherever_the_fork_falls` in `tests/sandbox/test_import_and_objects.py` forces each place with a sleep. All three cases failed before the fix.
