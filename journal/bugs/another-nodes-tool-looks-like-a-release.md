# A module that a tool wrote on one sandbox was stale on the other

**Found by** a tester of sandboxes.

**How it showed.** Two sandboxes shared the app's folder, as under `stoker up`. A tool rewrote `generated/solution.py`. Later calls answered 333 on the writer's node and 0 on the other.

**Cause.** A node noted its tools' writes in its own memory, so any other node took them for a release.

**Fix.** `workflow/marks.py`. A tool's mark is also an empty file in the data folder, which counts for each node that started before it was touched. What an import writes is not shared, since
it belongs to that node's release.

**Test.** `test_nor_is_what_another_node_s_tool_has_written`.

**Cost.** One empty file for each path of code that tools have written among the app's, never deleted. Nodes that share the app's folder but not the data folder still differ.

**Options that lost.** A mark in `__pycache__` would travel with the code, but making one while `rmtree` empties the folder would fail the tool. An extended attribute cannot be put on a file that is
about to be made. Taking every change for a tool's work until a loaded module changes would delete most of `edits.py`, but would let in every release that changes only late modules.
