# Sandboxes with two data folders missed each other's writes

**Found by** earlier testers and fixers, who had listed it as a known issue.

**How it showed.** One sandbox's tool rewrote a module, and another sandbox imported the old code.

**Cause.** Notes of what tools write were shared only through the data folder.

**Fix.** They also go in the app's `__pycache__`. Each holds its time, since a deploy that copies the folder would give old notes new dates.

**Cost.** A small file there for each module that a tool writes or names. The nodes must have the app at one path.

**Test:** `test_even_if_that_node_has_a_data_folder_of_its_own` in `tests/sandbox/test_deploys.py`.
