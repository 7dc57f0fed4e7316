"""What a controller spends on parsing a token of vLLM's stream, by how many it reads at once.

    python benchmarks/stream_reading.py

Many streams take turns, as on a busy node. No socket is involved.
"""

import json
import time

from stoker.control.executors import Completion
from stoker.engines import repeats, replies
from stoker.engines.evidence import evidence_of

STREAMS, TOKENS = 500, 280
PARTS = {
    "text": lambda word: {"content": word},
    "reasoning": lambda word: {"reasoning": word},
    "arguments": lambda word: {"tool_calls": [{"index": 0, "function": {"arguments": word}}]},
}
OPENING = {"index": 0, "id": "c", "type": "function", "function": {"name": "f", "arguments": "{"}}


def event(delta: dict, count: int) -> bytes:
    choice = {"index": 0, "delta": delta, "logprobs": None, "finish_reason": None}
    fields = {
        "id": "chatcmpl-0123456789abcdef",
        "object": "chat.completion.chunk",
        "created": 1_800_000_000,
        "model": "coder",
        "choices": [choice | {"token_ids": [1000 + count]}],
        "usage": {
            "prompt_tokens": 20000,
            "total_tokens": 20000 + count,
            "completion_tokens": count,
        },
        "kv_transfer_params": None,
    }
    return b"data: %b\n\n" % json.dumps(fields, separators=(",", ":")).encode()


def token_us(part: str, at_once: int) -> float:
    first = {"tool_calls": [OPENING]} if part == "arguments" else PARTS[part]("So")
    events = [event(PARTS[part](f" w{count}"), count) for count in range(2, TOKENS + 2)]
    reads = [b"".join(events[at : at + at_once]) for at in range(0, TOKENS, at_once)]
    completion = Completion("chat", [], b"{}", on_text=lambda delta: None)
    evidence = evidence_of("vllm", "0.36.0", "", "")
    readers = [replies.ReplyReader(completion, False, evidence) for _ in range(STREAMS)]
    for reader in readers:
        reader.feed_events(event(first, 1))
    began_s = time.thread_time()
    for read in reads:
        for reader in readers:
            reader.feed_events(read)
    return 1e6 * (time.thread_time() - began_s) / STREAMS / TOKENS


def main() -> None:
    print("us a token, reading 1, 4 and 40 at once")
    for path in ("native", "short", "long"):
        for part in PARTS:
            best = (min(token_us(part, at_once) for _ in range(3)) for at_once in (1, 4, 40))
            print(f"{path} path, {part:10}", *(f"{each:6.2f}" for each in best))
        repeats.FORM_TRIES = 0
        if path == "short":
            replies.ReplyReader._read_events = replies.ReplyReader._read_lines


if __name__ == "__main__":
    main()
