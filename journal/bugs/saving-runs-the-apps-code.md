# Taking a snapshot changed the object, and a restored value differed from the saved one

**Found by** a tester of objects.

**How it showed.** With no fault at all, tickets were numbered 1, 4, 9, a record's `__del__` deleted its file, and any set on `self` made all attributes copies. After a restore, values behind descriptors, cached properties and names with a colon were gone, time zones were an hour off, and a global parted from its second name. A chain 978 deep was confirmed and could never be read. A value that went through an older sandbox in a rolling deploy became bare JSON.

**Cause.** Values went through JSON by their annotations. To find what that lost, each snapshot decoded itself and compared, which ran constructors and finalizers. Both directions recursed. Attributes and globals shared one table of names, told apart by a colon.

**Fix.** One table of nodes, written from raw attributes and built-in layouts, with no recursion and no annotations. Globals are restored in place. Only a built-in set is swapped in the live object, and only in what holds it. See [one-graph.md](../one-graph.md).

The first version refused dateutil's zones and numpy's numbers, which the old code had accepted. A case script showed the first, and a sweep over common libraries the second.

**Cost.** An enum in a `str` field now stays an enum. A renamed class needs its old name as well. Snapshots are about 150 bytes larger.

**Tests:** `tests/workflow/test_whole_objects.py`, and the seeded property test `tests/workflow/test_any_object.py`.
