"""What a reply's finish reason means. A word that is not listed here never ends a reply."""

from stoker.engines.failures import ENGINE_ERROR, EngineError
from stoker.protocol.outcomes import Retry

STOP, TOOL_CALLS, LENGTH, CONTENT_FILTER = "stop", "tool_calls", "length", "content_filter"
ABORT = "abort"
WHOLE = (STOP, TOOL_CALLS)
"""The model ended the reply itself."""
_KEPT = (*WHOLE, LENGTH, CONTENT_FILTER)

_SYNONYMS = {
    STOP: "eos eos_token end_turn stop_sequence stop_word complete completed finished",
    TOOL_CALLS: "tool_call tool_use function_call",
    LENGTH: "max_tokens max_output_tokens model_length model_context_window_exceeded",
    CONTENT_FILTER: "content_filtered safety recitation blocklist prohibited_content spii "
    "sensitive refusal guardrail_intervened",
    ABORT: "aborted cancelled canceled insufficient_system_resource",
    "error": "network_error malformed_function_call time_limit timeout repetition "
    "repetition_detected",
}
_MEANINGS = {
    word: meaning for meaning, words in _SYNONYMS.items() for word in (meaning, *words.split())
}
_MEANINGS["NaN happened"] = "error"  # SGLang gives it as the stop string that matched.


def meaning_of(word: str) -> str:
    """The OpenAI API's word for it, `abort` or `error`. Empty if the word is unknown.

    Gemini adds a detail, as in `content_filter: RECITATION`.
    """
    return _MEANINGS.get(word) or _MEANINGS.get(word.partition(":")[0].strip().lower(), "")


def check_ending(word: str) -> str:
    """The standard reason. Raises `EngineError` unless a reply that ends so may be committed."""
    meaning = meaning_of(word)
    if meaning in _KEPT:
        return meaning
    how = f"the finish reason {word!r}" if word else "no finish reason"
    # A server that always ends so must fail the call at last, so only a plain abort is free.
    retry = Retry.FREE if meaning == ABORT else Retry.COUNTED
    raise EngineError(ENGINE_ERROR, f"the reply ended with {how}, so it may not be whole", retry)
