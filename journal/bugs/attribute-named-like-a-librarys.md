# A class was refused for an attribute with the name of one in a client

**Found by** a tester of stateful objects; format 2 did not have it.

**How it showed.** `self._state += 1` beside an httpx client failed each call, since httpx changes its own `_state`.

**Cause.** A library's attribute is watched if the app assigns that name on anything but `self`. The bytecode of `+=` hid the `self`.

**Fix.** `self.a += 1` counts as being on `self`. A private name is also left alone if the app's own classes have it and the library's methods assign it.

**Cost.** An app that sets such a private attribute of a library's, and has one of that name itself, loses it at a restore.

**Test:** the two cases of an attribute "that a client has too" in `tests/workflow/test_inside_resources.py`.
