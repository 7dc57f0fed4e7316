# A class's own snapshot was taken for Stoker's

**Found by** a tester of stateful objects.

**How it showed.** `snapshot` gave a byte 1 and a MessagePack map with an attribute's name as a key. After an upgrade `restore` was never called, and the raw values became attributes.

**Cause.** Those bytes equal format 1's for a class that has since gained `restore`.

**Fix.** Only a session of rules 1 can have format 1. For one of those, a trial gives the bytes to `restore`, and they are the class's own if `snapshot` gives them back.

**Wrong guess.** The round trip alone seemed a proof. A class that only stores its bytes gives back any, and was handed Stoker's again. It must now also fail to give back other bytes.

**Cost.** Two forks, once, for such an object of rules 1. A `restore` that writes a file is in `upgrade-skips-a-restore-that-writes.md`.

**Test:** `test_an_upgrade_gives_restore_its_own_bytes_though_they_look_like_stokers` and `test_restore_is_never_given_an_old_snapshot_of_stokers` in `tests/workflow/test_deploying_objects.py`.
