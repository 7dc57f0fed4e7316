# A restored copy wrote into its original's directory

**Who found it.** A tester of the operator's tools. The manual forbade running both on one machine, but nothing stopped it.

**How it showed.** A method in a trial restore deleted one file and rewrote another, and the original cluster committed both changes.

**Cause.** An object's path is the same in both, and a sandbox takes a path from whoever holds it. That is right for a paused sandbox of the same cluster, whose programs have died with its lease.

**Fix.** A folder names the lineage of its cluster. While a living process of another lineage holds it, the call waits, and the status says why. A path for each lineage would be simpler, but every virtual environment in a restored directory would then break.

**Cost.** Either cluster can keep the other's call waiting. Two sandboxes that make one folder in the same instant can still displace each other, since the look and the rename are two steps.

**Test.** `test_a_restored_copy_waits_for_the_folder_that_its_original_holds` in `tests/workspace/test_objects.py`.
