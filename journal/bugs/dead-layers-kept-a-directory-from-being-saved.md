# Dead layers kept a directory from being saved

**Who found it.** A tester of saves within tenants' shares.

**How it showed.** A tenant rewrote one file of 30% of the blob quota. Its third save waited for good. Release 0.5.0 paused it for good at the same point.

**Cause.** Old layers are merged only once over half of them is dead, which is judged before the new one. So the directory needed three times its size, and only a further save would have freed that.

**Fix.** A save that has no room tries once more as a single layer, if much of the stack would be dead. The layers that it replaces do not count against its tenant's share.

**Cost.** Such a save writes the whole directory. The old and new layers must still fit under the quota together, so a rewritten file of over a third of it still waited, [until a later fix](a-directory-missed-its-last-chance-to-merge.md). Saving everything whenever most files have changed would avoid that, but would write a large log again at each append.

**Test.** `tests/workspace/test_directory.py::test_a_save_with_no_room_replaces_the_layers_that_hold_dead_data`.
