# A header on a second client was lost

**Found by** earlier testers and fixers, who had listed it as a known issue.

**How it showed.** A method made a second client in a dict, or replaced a closed one, and set a header. The call was confirmed, and a restore lost the header.

**Cause.** Blocks are traced only until their variable is first filled, so a later client was first watched when its call ended.

**Fix.** Once a client is watched, its library's constructor tells `loads.py` of each new one. If a block is under way, tracing is turned on until that block ends. SQLite's audit event does the same for connections.

**Cost.** The library's `__init__` is wrapped in that worker. Tracing for good would have slowed every call.

**Test:** the cases of `ALL`, and "once it is opened again", in `tests/workflow/test_inside_resources.py`.
