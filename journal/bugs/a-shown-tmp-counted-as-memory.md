# A shown `/tmp` counted as memory

**How it showed.** With `Confinement(readable=["/tmp"])`, commands were stopped for passing their limit of memory, though they used almost none.

**Cause.** A workspace's `/tmp` is in memory, so its size counts against the limit. Showing the machine's `/tmp` covers that one, and the whole disk was then counted.

**Fix.** A scratch folder that is read-only is not the workspace's own, and is left out. `tests/workspace/test_commands.py` has the test.
