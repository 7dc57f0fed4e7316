# Three APIs on one inner request

## The problem

Codex and Anthropic's client got 404, and so did the OpenAI Agents SDK and Pydantic AI with their defaults. During 50 s of reasoning a client saw no event.

## The shape

Each API has a function that rewrites a decoded request as a chat completion, and a writer that turns deltas and the final message into its own events. All checks run after the
rewriting, so they exist once. A field that the function does not take is judged as a chat completion's, so `top_k` works everywhere and an unknown field is refused by name.

| option | why not |
|---|---|
| Pass each API through to the engine | Not every engine has all three, and the evidence that a reply is whole, the repairs and the slices would each be needed three times |
| Keep the client's bytes for chat completions, as before | Two readers. The old one needed a second check for earlier messages, since parsers disagree on odd JSON. Encoding the decoded value leaves nothing to disagree on |

Only the spelling of JSON changes: `\u00e9` arrives as `é`. The best of 15 timings of reading an agent's chat with tool calls, in µs:

| size | chat completions | Responses | Messages | msgspec's decoding alone |
|---|---|---|---|---|
| 2 KB | 11 | 21 | 17 | 1 |
| 80 KB | 207 | 361 | 417 | 68 |
| 2 MB | 11,500 | 17,200 | 18,600 | 2,800 |

## Decisions

- **No tool call's block ends before the reply is whole.** An agent may run a tool when its block ends, and a stream is proved whole only at its end. Blocks cannot overlap in Anthropic's API,
  so whatever follows the first call waits too. Parallel calls lose their live arguments, which seemed better than running a command with a piece missing.
- **An engine's own state travels in the signature.** Gemini and DeepSeek refuse a tool call that comes back without it, and vLLM and SGLang name reasoning differently.
- **`web_search` is refused, though Codex sends it by default.** Dropping it would change answers silently. The error names Codex's setting.
- **Tokens are counted by a request for one token.** An estimate would be a wrong answer, and each engine's tokenizer has another route, or none. It costs a prefill, which the next request reuses.
- **Heartbeats are events.** SDKs drop comments before an agent's idle timer sees them.

## What the real clients showed

Reading the SDKs' types had missed all of these.

- Anthropic's tool runner asks for a stored `thread` by default. It goes on without one only if the 400 has `details.error_code = "thread_unsupported_request"`.
- Codex 0.182 groups its tools in namespaces, and opens with two `developer` messages.
- OpenAI's stream helper asserts that every piece of a tool call has a `function`.
- llama.cpp repeats an answer that it is to continue, and lists its context as `meta.n_ctx`, under its file's name.

On llama.cpp, `tool_choice="required"` did not make SmolLM2-135M call a tool: it wrote prose until its limit. With a template that shows tool calls, and one example in the chat, it calls the tool by itself
and answers from the result. Codex's prompt is longer than that model's context, so Codex ran against a scripted model. Claude Code was not run; its headers are from public sources.
