# Servers that do not say what they are

## The problem

Behind a proxy, an older vLLM's aborted tool calls have the bytes of a whole reply, and a server that ignores salts answers as one that keeps them. No check can tell either apart.
The defaults took the hopeful reading, so they committed cut replies and let tenants time each other's prompts.

## Options

Reading more marks from replies, marking prompts and sending salts blindly had all been built and had failed: see `open-a-proxy-hides-a-vllm-from-salts.md` and `bugs/tenants-share-a-cache-without-salts.md`.
Asking twice for every tool call doubles a hosted API's bill, and still misses an abort that leaves the longer reply.

Refusing by default had been built too, and undone because it stopped running clusters at an upgrade. It is chosen now, with that cost met:

- The operator states what Stoker cannot see, with `engine = "openai"` or `shared_cache = true`. The refusal names the setting.
- A session that began under older rules parks and does not fail, so a forgotten setting loses nothing.
- The refusal comes before the request is sent. Refusing only a reply that has tool calls would serve more, but would fail at random, after the reply was paid for.

It cannot come at start-up, because a server may still name itself once it is up.

## The cost

A user of a hosted API needs `--engine openai` for tools, and `--shared-cache` once there are two tokens. No step pays anything, except that a call's options are read for `tools` while its server is unnamed.
