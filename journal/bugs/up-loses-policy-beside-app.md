# `up` no longer found a policy that lay beside the app

**Found by** a tester of the operator's tools, in a fix that had not been released.

**How it showed.** `stoker up app.py --policy mine:policy` passed its own check, and its nodes exited with "No module named 'mine'".

**Cause.** Nodes are now started with `python -P`, so that a stray `secrets.py` in the working directory cannot replace Python's. That directory was also how they had found the policy, by accident: a node loads its policy before the app, or never loads the app.

**Fix.** Every node searches the app's folder, after Python's own modules, as loading the app does. **Cost:** none.

**Test.** `test_up_finds_a_policy_beside_the_app` in `tests/cluster/test_folders.py`.
