# After four restarts of a model node, its calls ran one at a time

**Found by** a tester of the model adapters.

**How it showed.** Sixteen calls were running through four restarts of Stoker's own node. They were then sent one after another to an idle server.

**Cause.** Counting a crash that ends the controller's node made all of them suspects, and each trial held its server's lock for the whole reply. Three crashes of the server itself had always done the same.

**Fix.** A suspect with no strike runs beside others. Only one that has a strike runs alone. A request that crashes servers still fails at the same crash as before.

**Test.** `test_steps_that_were_only_unlucky_still_run_together`, simulated.

**Cost.** A step can get its first strike from a neighbour's crash. Its second and third still need a fault to fall in a trial of its own and not in the far longer wait. Suspects still wait before each trial.

**Ideas that were dropped.** Releasing the lock once the server has outlasted its earlier crashes still sends the calls in single file, only faster. Not counting a clean stop would miss a supervisor that stops the node whenever its engine dies, and would not help after a kill.
