# A file's path with no dot passed the gateway's guard on media

**Found by** a tester of the model adapters.

**How it showed.** `{"type": "image", "image": "/srv/uploads/scan_0042"}` reached a mock engine. No real engine was seen to open it.

**Cause.** Any text made of the letters of either base64 alphabet counted as media.

**Fix.** Bare base64 must keep to one alphabet. It must also begin as a file of media does, or be longer than a path can be, not counting its slashes. Fields named `data` or `file` may hold any bytes, so other short text passes there unless it begins with a slash.

**Test.** `test_media_cannot_be_named_by_address_unless_the_operator_allows_it`.

**Cost.** Bare base64 of under 3 KB in a rare format is refused, and needs a `data:` URL.

**What is left.** A relative path of base64's letters passes in `data` and `file` fields. Refusing it would refuse short text files and encrypted thoughts. Refusing every leading slash is no way out either, since each JPEG begins `/9j/`.
