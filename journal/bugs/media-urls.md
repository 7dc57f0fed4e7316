# A gateway client could make the engine fetch an address

**Found by** a tester of the gateway.

**How it showed.** A client's `image_url` reached the engine, which fetched it from its own network.

**Cause.** The gateway refused top-level fields that dial out, and left the messages' parts to the engine's settings.

**Fix.** A part that names an address gets a 400, unless the cluster's file has `allow_media_urls`. The rule goes by the shape of each value, and not by the part's type, since vLLM also reads parts with no type.

**Test.** `tests/gateway/test_passing_on.py`.

**Cost.** Content that is a list of parts is decoded once more. Clients that send links need the setting.

**Wrong guesses and limits.** Fields whose names end in `url` seemed enough. llama.cpp's source shows that it hands `input_audio.data` to the same loader, so that must be base64.

**A later code review** found that a bare path still passed in a field such as `image`, `video` or `file_data`. No engine that was read here loads a path from those, but other servers of the same API may. They must now be base64 or a `data:` URL too. A path made only of base64's letters [still passed](a-path-passes-for-base64.md).
