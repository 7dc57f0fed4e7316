# A session that moved to a new version could get other values

**Found by** a review of deploys.

**How it showed.** A restart's `b"abc"` arrived as `"YWJj"`, and `[1, 1, 2]` as `{1, 2}`, when the new version had changed that parameter's type. A chat with a prompt that the new version lacked moved too, and then parked.

**Cause.** The new version checked the arguments as it would a client's JSON, which has no types.

**Fix.** Both versions read them, and the session moves only if the values agree and the new version has the chats' prompts. A record may gain fields, a list may become a tuple, and text may become an enum.

**Cost.** Text no longer becomes a date or a path at a move, so such a session stays on its version.

**Test.** `tests/workflow/test_versions.py`.
