# Large gateway requests

## The problem

A coding agent sends its whole chat with every request. At 2 MB, with eight clients, the gateway took twice `smg`'s CPU, and its p99 was 1.8 s where `smg`'s was 0.1. With the `sticky` policy the p99 was 0.2 s, so there were two causes. The targets were half of `smg`'s CPU for a known chat, and a p99 of 130 ms.

## The limit

nginx, which only moves the bytes, takes 0.5 ms of CPU for such a request. Stoker must also hash them (0.1 ms), and its controller sends them to the engine. With about 1.3 ms for any small request and its bill, the limit is near 2.5 ms. The idle cluster adds 0.27 cores, which is 1.7 ms a request at 160 a second.

## The policy was slicing

I had guessed at the concurrency limit, or at admission. A log of each call's `Timing` showed `gated_s` of 0 in every call that I looked at, and in the slow ones all the time was `warmed_s`. The prior costs put a prompt of 500,000 tokens at 72 s, so it was sent in slices, each of which carries all the text before it. A request's slices do grow when they prove quick, but at most fourfold each, since a quick slice may only have been cached. The next request began again from the smallest, and the fitted costs take dozens of requests to move that far.

When the engine reports its cached tokens, there is no such doubt. So a controller now keeps the last long prefill that was truly computed, and slices are as much longer as that was quicker than the costs say, if over twice. The first huge prompt on a fast engine gets two slices, and later ones none. If the engine then slows down, one prompt goes whole, and is the new evidence. Once the costs are within a factor of two, nothing changes.

## Chats that a host has read

| Design | Why not |
|---|---|
| Keep only offsets, and cut the messages out of each body | It needs almost no memory, but works only for chat completions. The agents with long chats use the two APIs that are translated |
| Make each translator resumable from a saved state | Every rule that looks across items would be written twice |
| A tree of chunks, which shares the openings of chats | A chunk that two chats fight over loses all that follows it |
| **Put a stub in place of the known items, and read the result as usual** | Chosen |

The stub ends with a reply whose text is a fresh random password. If the translation shows that reply whole, as a place where the list may be cut, then the stub stood where it seemed to, and nothing later has joined it or dropped it. The known messages then take its place. Otherwise, and on any error, the request is read whole, so answers, limits and errors do not depend on what a host knows. Opening system messages and items that change the tools are repeated in the stub. The fields outside the list are read each time, so a changing system prompt or billing label costs nothing.

A chat keeps three cuts, since Claude Code moves its `cache_control` among the last messages. A tenant's chats are in its own table, and its name is in the hash. Past 256 MiB, the largest tenant loses a chat at random, since clients take turns and evicting the oldest would lose every hit at once.

The test reads 2,000 growing, edited and damaged requests for each API both ways, under loose and under tight limits, and compares the results and the errors. One run of seven times as many also agreed.

## What each change gains

`benchmarks/gateway_calls.py --seconds 8 --repeats 2`, with the cluster on four cores. The machine's load was 35 to 57 on 32 cores, and other work ran on the same cores. The rows were run one after another, and not alternately. Each cell has both runs. `smg` took 20 to 23 ms, with a p99 of 129 to 219.

| | `known-8`, CPU in ms | p99 in ms | `2MB-8`, CPU | p99 |
|---|---|---|---|---|
| The release | 34.5, 33.2 | 1,920, 2,194 | 44.3, 53.2 | 2,488, 3,170 |
| Longer slices, and a body copied once | 31.2, 28.7 | 785, 326 | 29.8, 31.9 | 233, 441 |
| Known prefixes, and a body copied once | 13.9, 13.4 | 336, 188 | 27.4, 27.1 | 821, 1,565 |
| All three | 13.4, 13.2 | 244, 115 | 16.5, 19.1 | 186, 219 |

The smaller parts, each by itself:

| Change | Gain |
|---|---|
| Copying a body once, with no pause of its socket after each read and no thread to join it | The hosts' CPU fell from 8.1 and 8.4 to 7.3 and 7.9 ms a request, in alternate runs. That is near the noise |
| GMAC for each block, under the HMAC | Hashing 2 MB takes 0.09 ms, against 1.2 for HMAC-SHA256 and 1.8 for keyed BLAKE2b. Reading a known request fell from about 1.8 ms to 0.35, in all three APIs. Reading it whole takes 8 to 20 |
| Requests of 80 KB | 2.5 and 2.6 ms of CPU, against 3.0 and 2.9. Those of 2 KB are unchanged |

**The cost.** A request that is new to its host takes about 5 ms more for each 2 MB, to find where its items end. Each host needs its own copy of a chat, so 256 MiB holds only 128 chats of 2 MB, and the gain shrinks past that.

With a mock engine in C and chats of 30 calls, where `smg` is cheaper, the CPU was 10.9 and 10.7 ms against its 15.0 and 14.3. The p99 was 156 and 182 ms against 89 and 66, and that of the known requests alone was 87 and 85.

## What stands in the way

Both targets are missed: the CPU is 0.5 to 0.7 of `smg`'s in the benchmark, and 0.75 with the mock. Of 13.2 ms:

| Part | ms | What it is |
|---|---|---|
| Hosts | 7.3 | The profile is flat. About 30% is the kernel, 8% the chat's chained digest, 5% joining the body, and 3% the hash. The first request of each chat is in it too |
| Ledger | 3.8 | About half is its idle work, and half the commit of a bill for nearly every request |
| Controller | 2.0 | Joining the prompt, and writing it to the engine |

A listener on loopback keeps TCP's window at 64 KB, to bound the memory of waiting uploads, so a body comes in 32 reads. Without that, and with reads of 512 KB, the hosts took 6.1 ms for 7.3 in one run. Removing only the window gained little. I left both as they are.

The p99 is that of requests which are new to their host. They wait for the tenant's one parser process, which takes 15 to 25 ms for each and has a low priority.

What is left, in order: let a tenant use idle parser processes; keep the chained digests with the known messages; read larger pieces once an upload has room; and make a key's fingerprint from known prefixes, since requests with idempotency keys are still read whole.

## On a quiet machine

Three runs of `benchmarks/gateway_calls.py --seconds 7`, with each target on four cores, while [another benchmark](short-path-of-text.md#what-it-gained) used the machine's others:

| | Stoker | `smg` | Target |
|---|---|---|---|
| A known chat of 2 MB, CPU in ms | 14.8, 13.6, 15.1 | 24.1, 23.1, 26.4 | Half: **missed**, at 0.57 to 0.61 |
| Its p99, ms | 120, 105, 113 | 103, 97, 109 | 130 |
| With a quarter of the requests new to their host, p99 | 217, 188, 197 | 104, 81, 101 | 130: **missed** |
| A token, with 1,000 streams, µs | 39.1, 39.5, 41.6 | 37.4, 36.3, 41.3 | 0.7: **missed**, at 1.01 to 1.09 |

The commit before [the shorter way for text](short-path-of-text.md) had the same ratios: 0.54 to 0.58, and 1.04 to 1.12. So the earlier 0.75 and 1.3 were mostly the busy machine's.

**A token.** Of 40 µs, hosts take 15, the model node 11 and the ledger 13. The idle cluster alone is 0.27 cores, or 10 µs at this load, and the target is 27. A piece has three tokens here. By the profiles, I estimate 7 µs a token for its read and its write, and 8 for each call's own work. So those three leave 2 µs for all else. Without the idle cluster the ratio is 0.8.

**A known chat.** Of 14.5 ms, the idle cluster is 1.6 and the bill 2. Without the first, the ratio is 0.52. Nearly half of a host's time is reading the body, which comes in segments of 1,448 bytes and a window of 64 KB. Those bound the memory of waiting uploads on loopback.

**The p99.** In a log of 500 requests, thirteen of the slowest fourteen were new to their host. Such a parse took 14 ms at least, 38 at the median and 109 at most, since eight clients of one tenant share three workers of low priority on each host.

Two more designs gained nothing that I could measure, and are in `experiments/gateway`:

| Design | Result |
|---|---|
| Gather 256 KB of a body before aiohttp sees it | Reading fell from 47 to 44% of a host's profile. I had blamed Python for the reads, and they are the kernel's |
| Pass parse jobs through a file in memory, and not through a socket | A p99 of 223, 189, 141 and 128 ms, against 138, 146, 152 and 219, on a busy machine |
