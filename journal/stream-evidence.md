# Committing a stream only with evidence

## The problem

A proxy that drops the "0" from "103" leaves, byte for byte, a sound stream of "13". Stoker committed it on every engine but vLLM 0.36. Two guesses had grown round the hole:
a search for repeated runs, and a reading of changes in the chunks' `id`. The second also threw away three kinds of sound stream.

## Options

| Option | Verdict |
|---|---|
| Never stream | Right, and every user loses live text |
| Take a `Server: llama.cpp` or `uvicorn` header to mean that there is no proxy | Not built. LiteLLM runs on uvicorn too |
| A running count alone | It shows repeats. A leap is either a lost piece or a piece of several tokens |
| `logprobs` | Not built. SGLang's source puts none on a tool call's pieces, and leaves out half characters. A real llama.cpp listed only the last of an emoji's three tokens |
| Tokenize the whole reply and compare the count | Not built. A tokenizer that adds a leading space would hide exactly one lost token |
| **Each engine's own account, and no stream where it has none** | Chosen |

- **vLLM** lists each piece's tokens.
- **SGLang 1.0.1** refuses `return_token_ids` in a stream, where the last search stopped. Its source also has `return_output_ids_in_sglext`, which lists all tokens in a last chunk.
  `/detokenize` turns them into the text that the pieces must add up to.
- **llama.cpp** sends one numbered piece for each token, and joins only tokens that are parts of a character. `/tokenize` shows such tokens as bytes, so only those are counted, and a leading space cannot hide a loss.

Parsers of tool calls swallow tokens on SGLang and llama.cpp, and llama.cpp's parser of reasoning does too. A lost piece beside such a gap cannot be seen, so those calls are not streamed.
That is the cost: a coding agent behind the gateway, which always offers tools, has live text there only with `stream = "trusted"`. Both guesses are deleted, so a trusted stream is really trusted.

## What it costs

Sixty sampled replies of up to 32 tokens from SmolLM2-135M on a CPU. Four of the ten prompts ask for emoji or text that is not English.

| Engine | Sound streams that were asked for again |
|---|---|
| SGLang 1.0.1 | 0 of 60 |
| llama.cpp | 5 of 60. Each hit `max_tokens` with its last tokens in no piece, as when a character is cut in two. That looks like a lost last piece |

## Wrong guesses

- On the real llama.cpp, sound streams with emoji failed at first. I blamed its tokenizer. In fact it closes the connection after a stream although it has said `Keep-Alive`,
  so the `/tokenize` that followed at once was lost. No mock did that. Such a connection is no longer used again.
- SGLang's first "0 of 60" was worthless. Its scheduler had crashed on a `seed`, and the script counted no failures. The figure above has 60 replies.

## Tests

`tests/engines/test_evidence.py` spoils 800 seeded streams, and requires 800 sound ones to need one request. `tests/real` drops each piece of a real stream in turn.
SGLang's `<think>` tags are checked against its source and a mock only.

## Reasoning and tool calls

A listener used to get only the answer's text, so 50 s of reasoning looked like a hang. Pieces now have three types. On the wire each type has its own field, and not a `kind` beside `text`, so a client that prints `text` does not begin to show its users the reasoning. One offset counts them all, so one rule finds a lost piece.

**SGLang** has `/parse_function_call`, which turns the detokenized reply into the calls that the stream must equal. I ran 1.0.1's own parsers outside a server, on replies that were cut into random pieces. For each of `qwen`, `hermes`, `qwen3_coder`, `glm` and `glm47`, all 200 sound streams were proved. Of 2,000 with a piece lost or repeated, none was proved with other calls or other trimmed text. The route itself has run only as a mock. If a model's tags are special tokens, the proof fails and the call is asked for again.

**llama.cpp** gave nothing more. With `verbose` and `return_tokens`, a real server's stream had neither the raw text nor its tokens. So its calls with tools or reasoning still need `stream = "trusted"`.

## The evidence, engine by engine

| Engine | Its evidence | Streamed by default |
|---|---|---|
| vLLM from 0.36 | Each piece lists its tokens, and they add up to the total | Every call, unless it sets `include_reasoning` to false |
| vLLM from 0.10.2 | The same, but its parsers leave tokens out | Calls with no `tools` or `stop`, whose replies have no reasoning |
| SGLang from 1.0.1 | It lists the reply's tokens at the end, and its `/detokenize` and `/parse_function_call` give the same text and tool calls | Calls of plain text, and more with the `sglang` adapter. Reasoning needs the parser `qwen3`, `qwen3-thinking`, `deepseek-r1`, `deepseek-v3` or `glm45`. Tools need the parser `qwen`, `qwen3_coder`, `hermes`, `glm` or `glm47`, and a `tool_choice` of `auto` |
| llama.cpp | Each piece has its token's number. Its `/tokenize` explains a character of several tokens | Calls with no `tools` or `stop`, whose replies have no reasoning |
| Any other | None | None |

No call with `n` over 1 is streamed by default. A stream is given up at the first piece that its evidence cannot cover, such as reasoning, which is before any text has been shown.
On llama.cpp a sound stream can also fail the check at its end, as when `max_tokens` cuts a character in two.
On SGLang the proof of a reply with tool calls leaves out spaces at the ends of its text and between JSON tokens, which SGLang changes in an unstreamed reply too.

## What counts as a regular stream

Stoker never guesses what a stream meant. Unless all of the following hold, it withdraws the provisional text and asks again unstreamed, which uses no retry:

- It is labelled `text/event-stream`. Each event is one line of JSON, and all are for one choice.
- Only `usage` and finish reasons follow the finish reason. If the reply has tool calls, or its connection breaks, `[DONE]` follows too.
- Each tool call has its name once, in its first piece, and an index or an id of its own. Its arguments are a JSON object.
- The pieces of a text do not each repeat the one before, and the last does not repeat them all.
- Parts that would be joined come in separate deltas, with one signature at most, and no fields of their own, such as citations.
- The engine's evidence shows that it is whole. A trusted stream needs none, but its counts must not show a repeated or missing piece.
- A `message` in the stream is what the deltas add up to.
- A workflow's reply that ends with `length`, and has a limit of its own, has its tokens counted.

The server is then paid twice, and a gateway client's stream ends with an error if the second reply begins otherwise. After three irregular streams in a row,
a server is asked for none for ten minutes, and listeners get each reply's text at once.
An unstreamed reply with several choices is a `BadReply`, unless the call set `n`.
