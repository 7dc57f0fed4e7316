# A sandbox stopped serving once its virtual environment was deleted

**Found by** a tester of deploys.

**How it showed.** A release was copied in and the old one deleted. The next lapse of the lease, or a kill of the forker, left the node unable to run tools.

**Cause.** The fuse and the forker were each started as a new program from the environment.

**Fix.** The fuse runs on the base interpreter, from an archive of its package that the node reads as it starts. The forker cannot be started that way, since it needs compiled libraries. So once it has imported the app it forks, and the parent stands by to fork again. If the parent is the one that dies and the interpreter is gone, the node keeps the child.

**Rejected.** Loading copies of compiled modules from memory would miss the libraries that they find beside themselves.

**Cost.** One more idle process for each node, which shares its memory with the forker. A killed forker no longer causes a new import.

**Still open.** If both are lost, nothing has the app any more (`tests/known/test_sandboxes.py`).

**Test:** `test_a_node_whose_environment_is_gone_survives_the_loss_of` in `tests/sandbox/test_deploys.py`. The tests' helper that kills a forker now kills its standby too, so that they still cover a new import.
