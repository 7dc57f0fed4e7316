# A trusted agent mixed two releases

**Found by** a tester of sandboxes.

**How it showed.** Under `trust_agents`, after a release was copied in, an agent that imported a module in its body committed "1200 dollars". In a worker it said "12 dollars".

**Cause.** Only the forkers kept copies of the code. The host's own process imported from disk.

**Fix.** Every host pins its own imports, with or without `trust_agents`, since it has the app loaded either way. It copies after the app's import, because a module that the import generates would otherwise be stale.

**Test.** `test_a_host_s_own_process_imports_the_old_release`.

**Cost.** A host holds one more copy of the app's code, and takes it as it starts.
