# Committing only whole replies

## The problem

The adapters had a list of bad finish reasons, and a list of fields to keep. Both failed on whatever was not listed. Against mock servers,
0.3.0 committed "delete all" where the model was writing "delete all/build", when the reply had no finish reason or an unknown word for
an abort. `ask` returned text that a filter had cut. Gemini's thought signature was dropped, so the next turn got a 400. Two streamed calls with
one index and empty ids became one call. A tool call with bad arguments made SGLang refuse every later turn of its chat.

No hosted provider was run. Their shapes come from other clients' source and bug reports, and mocks play them.

## Finish reasons

Only listed words end a reply, and each is mapped to one of OpenAI's four, so that an agent which tests for `length` also sees Mistral's `model_length`.
An earlier entry, `engines.md`, chose to accept a stream with no reason "since some servers never give one". That was wrong: it cannot be told
from a cut. Such a server now fails its calls with a message that says why. An unknown word uses the call's retries, since a free retry
would circle for ever on a server that always says it.

## Tool calls that stop short

| Option | Outcome |
|---|---|
| Ask again only if it was streamed, as before | An unstreamed reply with the same cut was committed |
| Never commit it | A model that forgets a brace at temperature 0 fails the call, though its agent could have told it |
| **Ask up to twice more, then commit** | Chosen. An abort must hit three attempts running to pass, and `ToolCall.args` still refuses the result. A true slip costs three generations |

The same path settles a stream that could mean one call or two, such as two equal pieces with one id. Guessing either way can run a tool twice or lose
a call. A seeded test plays 400 streams that mix the known styles of index, id and repeated name.

An abort exactly between two calls that the server still labels `tool_calls` is the same bytes as a whole reply. Nothing was found that tells them apart.
In vLLM's source `stop_reason` is null both for an abort and for the model's end token, and `usage` counts what was made either way. vLLM 0.36.0 and SGLang 1.0.1 turn only `stop` into `tool_calls`, so
they are safe. vLLM's issues 53269 and 58228 show earlier releases relabelling any ending. For those, a cut at the end of the context is caught by `usage` and `max_model_len`.

## Fields

All fields are kept, and a stream's pieces are joined by shape. Simply appending lists would not do: OpenRouter streams one signed block as many items
with one index, and Anthropic then rejects the signature. Dropping empty values would not do either: DeepSeek wants `reasoning_content` back.
Keeping everything has a risk of its own, a server that refuses a field which another sent. The repair below covers that.

## Malformed calls in the history

| Option | Why not |
|---|---|
| Repair the reply before it is committed | The agent would not see what the model wrote, and a gateway client's own history would still be refused |
| Repair each request | It decodes every prompt, and changes what tolerant servers get |
| Learn that a server needs it | Two servers, or one before and after a restart, would get different requests |
| **Repair after a refusal, and learn nothing** | Chosen. It costs one refused request for each later turn of such a chat |

## `ask`

`length` does not say whose limit it was: a call with `max_tokens=4000` can still hit the end of the context. So `ask` compares the reply's count of
tokens with the call's limit. With `returns=` it always fails, since 12 parses as well as 1234. The check reads only the journal's entry, and
applies from `loop_rules` 2, so stored sessions replay as they ran.

For a reply with no `usage`, the first rule was one byte a token, the least possible. A model-run audit showed that it passed a reply cut at half its limit, so it is now three.
The same audit found that unknown words in `native_finish_reason` passed, that a stream's byte order mark lost its first chunk, and that a request which
every server aborted circled for ever.

## Cost

CPU a call in the adapter, in us, from three alternating runs of `python benchmarks/engine_calls.py` on a busy shared machine. The noise is larger than any difference.

| prompt | 0.3.0 | after |
|---|---|---|
| 2 KB | 68, 66, 109 | 67, 64, 95 |
| 80 KB | 87, 79, 97 | 76, 80, 138 |
| 800 KB | 422, 419, 562 | 336, 353, 518 |
| 80 KB, streamed | 310, 364, 389 | 283, 278, 412 |
