"""Replies in OpenAI's Responses API."""

import time

import msgspec
from msgspec.structs import replace

from stoker.gateway.apis.reading import Json, Seal, given
from stoker.gateway.apis.responses_input import SEAL_IN_ID, SUMMARY, FreeText
from stoker.gateway.apis.writing import Block, BlockWriter, RefusalText, input_of, tokens_made
from stoker.gateway.orders import Answered, Failed
from stoker.protocol.deltas import REASONING_FIELDS, Reasoning, ToolDelta
from stoker.protocol.replies import text_of

_CUT = {"length": "max_output_tokens", "content_filter": "content_filter"}


def _free_text(arguments: str) -> str:
    try:
        return msgspec.json.decode(arguments, type=FreeText).input
    except (msgspec.DecodeError, RecursionError):
        return arguments


def _content(block: Block) -> Json:
    if isinstance(block.first, Reasoning | Seal):
        return {"type": "reasoning_text", "text": block.text}
    if isinstance(block.first, RefusalText):
        return {"type": "refusal", "refusal": block.text}
    return {"type": "output_text", "text": block.text, "annotations": []}


def _summary(block: Block) -> Json:
    """The whole reasoning again, for clients such as LangChain that stream only summaries."""
    return {"type": "summary_text", "text": block.text}


def _seal(block: Block) -> Seal | None:
    first = block.first
    if isinstance(first, Reasoning):
        return Seal(first.field)
    return first if isinstance(first, Seal) else None


def _usage(answer: Answered) -> Json:
    made, cached = tokens_made(answer), max(answer.cached_tokens, 0)
    return {
        "input_tokens": answer.prompt_tokens,
        "input_tokens_details": {"cached_tokens": cached, "cache_write_tokens": 0},
        "output_tokens": made,
        "output_tokens_details": {"reasoning_tokens": answer.reasoning_tokens},
        "total_tokens": answer.prompt_tokens + made,
    }


class Responses(BlockWriter):
    def __init__(self, id: str, pool: str, notes: Json) -> None:
        super().__init__(id, pool, notes)
        self._at = time.time()
        self._events = 0
        self._status = "completed"

    @property
    def is_live(self) -> bool:
        return super().is_live and not self._notes.get("compacts")

    def for_client(self, answer: Answered) -> Answered | Failed:
        if self._notes.get("prewarms") or not self._notes.get("compacts"):
            return super().for_client(answer)
        summary = text_of(answer.message.get("content") or "").strip()
        is_other = answer.message.get("tool_calls") or answer.message.get("refusal")
        if not summary or is_other or answer.finish_reason in _CUT:  # It would replace the chat.
            return Failed(answer.id, "NoSummary", "the model wrote no whole summary of the chat")
        return replace(answer, message={"role": "assistant", SUMMARY: summary})

    def whole(self, answer: Answered, at: float) -> Json:
        self._note(answer)
        return super().whole(answer, at)

    def end(self, outcome: Answered | Failed) -> bytes:
        if isinstance(outcome, Answered):
            self._note(outcome)
        return super().end(outcome)

    def _note(self, answer: Answered) -> None:
        if answer.finish_reason in _CUT and not self._notes.get("prewarms"):
            self._status = "incomplete"

    def _document(self, answer: Answered, at: float) -> Json:
        cut = _CUT.get(answer.finish_reason) if self._status == "incomplete" else None
        return self._response(self._status) | {
            "created_at": int(at),
            "incomplete_details": cut and {"reason": cut},
            "output": [self._item(block, self._status) for block in self._blocks],
            "usage": _usage(answer),
        }

    def _response(self, status: str) -> Json:
        return {
            "id": f"resp_{self._id}",
            "object": "response",
            "created_at": int(self._at),
            "model": self._pool,
            "status": status,
            "error": None,
            "output": [],
            "store": False,
            **self._notes["echo"],
        }

    def _tool(self, call: ToolDelta) -> tuple[str, str, str | None]:
        """Its type, name and namespace, as the client knows them."""
        kind, name, namespace = self._notes["tools"].get(call.name) or ("function", call.name, None)
        return kind, name, namespace

    def _item_id(self, block: Block) -> str:
        prefix = {str: "msg", RefusalText: "msg", ToolDelta: "fc"}.get(type(block.first), "rs")
        id, seal = f"{prefix}_{self._id}{block.index}", _seal(block)
        return id if seal in (None, Seal(REASONING_FIELDS[0])) else f"{id}{SEAL_IN_ID}{seal}"

    def _item(self, block: Block, status: str) -> Json:
        """As far as it has been made."""
        if self._notes.get("compacts"):
            sealed = str(block.first)
            return {"id": f"cmp_{self._id}", "type": "compaction", "encrypted_content": sealed}
        first, item = block.first, {"id": self._item_id(block), "status": status}
        if isinstance(first, ToolDelta):
            kind, name, namespace = self._tool(first)
            if kind == "tool_search":
                search = {"type": "tool_search_call", "call_id": first.id, "execution": "client"}
                return item | search | {"arguments": input_of(block.text)}
            item |= given(call_id=first.id, name=name, namespace=namespace)
            if kind == "custom":
                return item | {"type": "custom_tool_call", "input": _free_text(block.text)}
            return item | {"type": "function_call", "arguments": block.text}
        said: Json = item | {"content": [_content(block)] if block.texts else []}
        if isinstance(first, str):
            return said | {"type": "message", "role": "assistant"}
        summary = [_summary(block)] if block.text else []
        return said | {
            "type": "reasoning",
            "summary": summary,
            "encrypted_content": str(_seal(block)),
        }

    def _first(self) -> bytes:
        created = self._event("response.created", response=self._response("in_progress"))
        return created + self._idle()

    def _open(self, block: Block) -> bytes:
        item = self._item(block, "in_progress")
        frames = self._event("response.output_item.added", output_index=block.index, item=item)
        if "content" in item:
            frames += self._tell(block, "content_part.added", content_index=0, part=_content(block))
        if isinstance(block.first, Reasoning):
            frames += self._tell_summary(block, "part.added", part=_summary(block))
        return frames

    def _more(self, block: Block, text: str) -> bytes:
        if self._notes.get("compacts"):
            return b""
        if isinstance(block.first, RefusalText):
            return self._tell(block, "refusal.delta", content_index=0, delta=str(text))
        if isinstance(block.first, str):
            return self._tell(block, "output_text.delta", content_index=0, delta=text, logprobs=())
        if not isinstance(block.first, ToolDelta):
            frames = self._tell(block, "reasoning_text.delta", content_index=0, delta=text)
            return frames + self._tell_summary(block, "text.delta", delta=text) if text else frames
        if self._tool(block.first)[0] != "function":
            return b""
        return self._tell(block, "function_call_arguments.delta", delta=text)

    def _close(self, block: Block) -> bytes:
        item, text, frames = self._item(block, self._status), block.text, b""
        if item["type"] == "function_call":
            frames = self._tell(block, "function_call_arguments.done", arguments=text)
        elif "input" in item:
            frames = self._tell(block, "custom_tool_call_input.delta", delta=item["input"])
            frames += self._tell(block, "custom_tool_call_input.done", input=item["input"])
        for part in item.get("content", ()):
            done = f"{part['type']}.done"
            said: Json = {"refusal": text} if "refusal" in part else {"text": text, "logprobs": ()}
            frames = self._tell(block, done, content_index=0, **said)
            frames += self._tell(block, "content_part.done", content_index=0, part=part)
        for part in item.get("summary", ()):
            frames += self._tell_summary(block, "text.done", text=text)
            frames += self._tell_summary(block, "part.done", part=part)
        return frames + self._event(
            "response.output_item.done", output_index=block.index, item=item
        )

    def _idle(self) -> bytes:
        return self._event("response.in_progress", response=self._response("in_progress"))

    def _last(self, answer: Answered) -> bytes:
        return self._event(f"response.{self._status}", response=self._document(answer, self._at))

    def _fail(self, status: int, code: str, message: str) -> bytes:
        """OpenAI's SDKs raise only at an event that has `error` itself."""
        failure = self.error(status, code, message)
        response = self._response("failed") | failure
        return self._begin() + self._event("response.failed", response=response, **failure)

    def _tell(self, block: Block, kind: str, **fields: object) -> bytes:
        id = self._item_id(block)
        return self._event(f"response.{kind}", item_id=id, output_index=block.index, **fields)

    def _tell_summary(self, block: Block, kind: str, **fields: object) -> bytes:
        return self._tell(block, f"reasoning_summary_{kind}", summary_index=0, **fields)

    def _event(self, kind: str, /, **fields: object) -> bytes:
        self._events += 1
        return super()._event(kind, sequence_number=self._events - 1, **fields)


class CountResponses(Responses):
    def whole(self, answer: Answered, at: float) -> Json:
        return {"object": "response.input_tokens", "input_tokens": answer.prompt_tokens}


class Compacted(Responses):
    def _document(self, answer: Answered, at: float) -> Json:
        kept = enumerate(self._notes["kept"])
        return {
            "id": f"resp_{self._id}",
            "object": "response.compaction",
            "created_at": int(at),
            "output": [
                *(item | {"id": item.get("id") or f"msg_{self._id}{n}"} for n, item in kept),
                *(self._item(block, self._status) for block in self._blocks),
            ],
            "usage": _usage(answer),
        }
