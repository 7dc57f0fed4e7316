# Seeding `stoker.random()` made `stoker.uuid()` repeat

**Found by** a tester of values.

**How it showed.** After `stoker.random().seed(7)`, every session got the same ids.

**Cause.** Both drew from one generator.

**Fix.** From rules 3 ids have their own, which the agent cannot reach.

**Test.** `test_seeding_the_generator_does_not_repeat_ids` in `tests/workflow/test_loop_leaks.py`.

**Cost.** An agent that uses both keeps two generators.
