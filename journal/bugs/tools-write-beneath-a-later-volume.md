# Tools wrote beneath a volume that was mounted later

**Found by** earlier testers and fixers, who had listed it as a known issue.

**How it showed.** With TLS or tokens and private mounts, a tool saw the empty folder under a volume until its node was restarted.

**Cause.** The workers' mount namespace gets no later mounts from a private one.

**Fix.** The node watches its table of mounts. Where a forker's view of a changed point differs, it runs `hiding.py show`. That joins the forker's user namespace, takes a fresh copy of the node's mounts, covers the hidden files there, clones the point, and attaches the clone in the forker's namespace. So live workers get it too. Nothing at or below a hidden path is touched, and no mount of the machine changes.

**Cost.** A look every 50 ms. A tool can still write beneath the volume until that look and the start of a small program are over (`tests/known/test_sandboxes.py`).

**Test:** `test_tools_see_a_volume_come_and_go` in `tests/cluster/test_private_files.py`, as root and as an ordinary user. It takes in the test of an open cluster.
