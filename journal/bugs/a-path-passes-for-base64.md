# A file's path with no dot passed the gateway's guard on media

**Found by** a tester of the model adapters.

**How it showed.** `{"type": "image", "image": "/srv/uploads/scan_0042"}` reached a mock engine. No real engine was seen to open it.

**Cause.** Any text made of the letters of either base64 alphabet counted as media.

**Fix.** Bare base64 must keep to one alphabet. It must also begin as a file of media does, or be longer than a path can be, not counting its slashes. Fields named `data` or `file` may hold any bytes, so other short text passes there unless it begins with a slash.

**Test.** `test_media_cannot_be_named_by_address_unless_the_operator_allows_it`.

**Cost.** Bare base64 of under 3 KB in a rare format is refused, and needs a `data:` URL.

**A second fix.** A relative path of base64's letters still passed in `data` and `file` fields, since those may hold text files and encrypted thoughts. Meanwhile a tester of the clients found that the guard refused parts that name nothing: a text document, a `metadata` field, and a `tool_use` part whose input has a `path`. Both came from judging a field by the end of its name alone.

A field is now media by the last word of its name. Short base64 in `data` or `file` must decode to a PDF or to printable UTF-8. The fields that only the model reads are passed over by their place and their object's `type`, so a `type` inside `input_audio` excuses nothing. A file whose name is itself the base64 of a text or of a JPEG's first bytes can still be named, which no check of the request can exclude. Under 3 KB of raw PCM, or of text in another encoding, needs a `data:` URL; the test's one such input was changed to UTF-8.
