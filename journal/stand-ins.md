# The stand-in model server

## The problem

Every figure rests on it, and it has three users with different needs: real processes at 3,000 requests a second of
80 KB, the simulator at millions of requests, and a queueing model that has no text at all. If they ran different
code, their disagreements would say nothing.

So there is one synchronous core on block names and time (`core.py`, `blocks.py`), text on top of it
(`generation.py`), one timer shell (`runner.py`), and two faces.

## Decisions

These were reasoned, then checked by tests. No rival was timed.

**A context holds only its last block, and a block holds its parent.** Ranks belong to contexts, and blocks are
shared, so a block must live as long as its best context.

| option | why not |
|---|---|
| A rank on each block | re-ranking a 700,000-token context touches 1,400 blocks, and a shared block needs a maximum over its owners |
| A list of blocks on each context | with no names, as behind a peer, each request leaves another list |
| **Reference counts up a tree** | chosen: a rank is one heap push, and eviction is constant work a block. With no ranks it is plain LRU, which a property test checks against a list |

**A request starts when the lane, a slot and its blocks are all free.** Taking the slot first and then queueing for the
lane would hold memory while waiting, and would need a rule for blocks that a sibling has promised but not computed.
This way priority orders the lane, as a token budget does in vLLM.

**Only whole blocks are reused**, as in vLLM. A perfectly warm step so recomputes half a block on average, which in
`peak` is about 2% of its earlier tokens.

**The model's state is a CRC-32, and a block's name an XXH3.** If the name were the state, a wrong reuse could not
show. A CRC does not depend on where text is cut, so the reference needs no blocks and costs only each new message.
A test names blocks by position alone, and gets a wrong answer.

**A context that was never ranked goes last, and a rank outlives requests.** With a default of 0, a context that had just
finished would be the first evicted in the moment before its rank arrived.

**The core keeps its own exact timeline.** uvloop's timers have a grain of 1 ms, and at ten times speed a prefill
takes 2.5 ms. Starting each prefill when the loop woke would have added up to 40% to the lane's load.

**Text is a slice of one 5 MB corpus, behind a stamp of its seed.** Drawing words for each text would cost more than
the runtime's whole budget for a step. The corpus takes about 0.3 s to build, and zstd at level 19 compresses it 2.03 to 1.

## What went wrong

Records were first timed on the monotonic clock and shifted by `time.time() - time.monotonic()`. On a busy machine
the process was once pre-empted between those two readings. A start was dated before its own request, and the checker
reported an `early_start` in a peer's run, whose driver is plainly sequential (1 run of 30). The HTTP server now keeps one clock.

## Cost

The HTTP face began on aiohttp. It is now 100 lines on httptools, and a request that does not stream has no task. The price is
that a client may not pipeline. The `sglang`, `vllm-sticky` and `vllm-program` routers all give right answers on `smoke` in front of it.
Decoding a prompt of 65 KB takes 20 us and naming its blocks 15, so remembering parsed prefixes was not worth building.

On aiohttp, `python benchmarks/engine_calls.py` on a busy shared machine gave about 320 us of the server's CPU for a 2 KB request,
450 us for 80 KB, 1.7 ms for 800 KB. On httptools it gives 130 to 200, 230 to 260, and 1,180 us. In service, with cold caches,
a request costs twice that or more: see `model-nodes.md`.

## Two fields that no real engine has

They speak vLLM's dialect, with two more request fields that no real engine has: `context` names the request's blocks, and
`ranks` maps contexts to a rank, or to `null` to release them. The lowest rank is evicted first, from its tail.
