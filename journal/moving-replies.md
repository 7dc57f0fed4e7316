# Moving a reply that is under way

## The problem

A step's price is set before anyone knows how long its reply will be. On `gpu-peak` one reply in 2,000 has 10,000 to 30,000 tokens, so 7% of turns have one, and it is most of such a turn's floor. It began as a cheap step in a full batch, and stayed there for minutes. Pricing it again only drove its neighbours away, which empties a server for one reply.

A fast model said that looking at a reply after each 1,000 tokens gives nearly all the gain of looking after each 300: a p99 of 2.07 against 2.05, and 2.33 with no moves. So few replies need to move, and a move may be slow and careful.

## How the rest is asked for

| Option | |
|---|---|
| Send the tokens to `/v1/completions`, and parse the text ourselves | Needs a copy of every tool and reasoning parser |
| vLLM's `render`, `generate` and `derender` | Exact anywhere in a reply. But a server needs `--enable-scale-out`. Live text needs one request for each chunk, which replays the whole reply through the parser |
| End each request at a `max_tokens` of ours, and go on from there | No race with an abort. But the cut falls anywhere, and if the rest then cannot be asked for, the work is lost |
| **Send the text back with `continue_final_message`** | An ordinary chat request, so salts, failures and the evidence for streams work as they did. It can cut only in plain text |

The last was chosen. So **a reply that has shown reasoning, or has begun a tool call, stays.** On a real coding model those are the long ones, and `derender` is the way to reach them.

## What keeps it exact

1. The call has only options that are known not to depend on where the request began, and no timeout. A gateway's call never moves.
2. The request runs on while `/tokenize` shows whether the text so far, sent back, gives just the tokens that the stream listed. Later pieces are withheld meanwhile, and passed on if it does not. So a failed check costs nothing.
3. Only then is the request aborted. The step is queued again with its text, and offered like any other. The protocol of [moves](migration.md) is unchanged, and the host never learns of the text. If anything is lost, the step begins anew.
4. The peer starts its live text with what was shown, so offsets and checksums go on.
5. At the end, the prompt's count must be as expected, and the joined text must be what `/detokenize` makes of all the tokens. Otherwise the reply begins anew on that server.

The fifth check first covered only eight tokens at the seam, against parsers that trim a reply's start. A tester showed that vLLM's `pythonic` parser takes any output that begins with `[` for tool calls. A rest that happened to begin so was swallowed, and a cut reply committed as whole.

The ids are found by a regular expression over the stream's bytes, so the reader's short path is untouched. A priced call is streamed even if nobody could watch it, since only a stream lists tokens as they come.

## What it gains

Slowdown p99 in the rig, on 16 servers with a store and seed 8101:

| | `gpu-trace` | `gpu-prefixes` | `gpu-peak` |
|---|---|---|---|
| With moves | 3.59 | 5.08 | 2.04 |
| `interrupting = 0` | 3.73 | 5.16 | 2.30 |

With no store, a move computes the context again, so only 29 replies moved in a run of `gpu-peak`, and nothing was gained.

`tests/real/test_moving.py` moved replies between two real vLLM 0.36 servers on a CPU, with and without tools on offer. At temperature 0 each was byte for byte the reply that stayed. That ran before the fifth check was widened.

## What is left

- The gain with tools on offer was not measured. The rig ignores tool calls, and the stand-ins' streams with one event for each token list made-up ids, so over HTTP those replies never move. In `production`, only the first 40% of a reply could.
- Reasoning and tool calls, through `derender`. SGLang lists a reply's tokens only at its end.
- A moved call's `cached_tokens` is that of its last request, since an aborted one reports none.

## A reply that moved after its end

A run on real processes with too little CPU had two wrong answers in 1,249 turns, among 636 moves. Both came from one reply of 1,557 tokens. It moved once, and ended on the second server. While the fifth check waited for `/detokenize`, the request still counted as running, and was interrupted again with its whole text. The stand-in had no way to say that nothing was left, so it wrote one more token. The committed value was exactly the right reply and that token.

There were two faults, and each now has a test.

- **A controller interrupted a reply that had ended.** It now notes the stream's finish reason. A real vLLM lists its stop token, which has no text, so the second check should have refused that move. That is read from the code, and was not tried.
- **The stand-in could not end at once.** A real reply can rightly move between its last text and its stop token, and the next server then stops straight away. The stand-in now does so too.

The simulator had not shown it, since its `/detokenize` takes no time.
