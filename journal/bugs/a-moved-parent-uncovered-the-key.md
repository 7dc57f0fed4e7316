# Replacing a folder above a hidden one uncovered a node's key

**Who found it.** The developer of [hidden folders](../hidden-folders.md), who left it as a limit.

**How it showed.** By reading. A cover moves with its folder. So if a release's folder that held the cluster's was moved away and replaced, warm workers could read the new copy.

**Cause.** The node watched only the hidden folder itself, for fear that each file in `/tmp` would wake it.

**Fix.** It watches every folder above too, for that folder's own move or deletion, which nothing inside it causes.

**Cost.** A node exits if such a folder is renamed. A symbolic link is followed once, at the start, so a folder that it leads to later is not hidden.

**Test.** `test_it_notices_a_move_of_a_folder_above_a_hidden_one` in `tests/cluster/test_private_files.py`.
