"""What becomes of each field of a chat request. Any field that is not named here is refused,
because engines have fields with which a caller could jump the queue, read another's cache, run
its own code or make the engine dial out."""

from typing import Any

from stoker.errors import BadRequest

READ_HERE = frozenset({"model", "messages", "stream", "timeout"})
PASSED_ON_BY_0_3 = frozenset(
    {
        "chat_template_kwargs", "ebnf", "frequency_penalty", "grammar", "guided_choice",
        "guided_grammar", "guided_json", "guided_regex", "ignore_eos", "json_schema", "logit_bias",
        "max_completion_tokens", "max_tokens", "min_p", "min_tokens", "parallel_tool_calls",
        "presence_penalty", "reasoning_effort", "regex", "repeat_penalty", "repetition_penalty",
        "response_format", "seed", "stop", "structured_outputs", "temperature", "tool_choice",
        "tools", "top_k", "top_p", "user", "verbosity",
    }
)  # fmt: skip
"""The idempotency keys that release 0.3.0 stored know of these alone, so never change this."""
PASSED_ON = PASSED_ON_BY_0_3 | {
    # vLLM and SGLang
    "add_generation_prompt", "add_special_tokens", "allowed_token_ids", "bad_words",
    "continue_final_message", "documents", "echo", "guided_whitespace_pattern",
    "include_reasoning", "include_stop_str_in_output", "length_penalty", "no_stop_trim",
    "separate_reasoning", "skip_special_tokens", "spaces_between_special_tokens", "stop_regex",
    "stop_token_ids", "stream_reasoning", "structural_tag", "thinking_token_budget",
    "truncate_prompt_tokens", "truncation_side",
    # llama.cpp
    "dry_allowed_length", "dry_base", "dry_multiplier", "dry_penalty_last_n",
    "dry_sequence_breakers", "dynatemp_exponent", "dynatemp_range", "min_keep", "mirostat",
    "mirostat_eta", "mirostat_tau", "reasoning_format", "repeat_last_n", "samplers",
    "top_n_sigma", "typical_p", "xtc_probability", "xtc_threshold",
    # Hosted APIs
    "enable_thinking", "prediction", "reasoning", "thinking", "thinking_budget",
}  # fmt: skip
_SESSION_IDS = ("session_id", "prompt_cache_key", "promptCacheKey")
IGNORED = frozenset(
    {
        *_SESSION_IDS,
        # Stoker decides the order of requests, their servers and their caches
        "cache_control", "cache_prompt", "cache_salt", "extra_key", "inference_geo", "priority",
        "prompt_cache_options", "prompt_cache_retention", "promptCacheRetention", "service_tier",
        "speed", "storage_routing",
        # For a provider's own records
        "client_metadata", "diagnostics", "metadata", "request_id", "rid", "safety_identifier",
        "store", "user_profile_id", "workspace_id",
        # These concern only a provider's own tools, streams, and chats that are too long
        "max_tool_calls", "stream_options", "truncation",
    }
)  # fmt: skip
"""The fields that are dropped. None of them changes the answer, except for a request to prewarm in
`prompt_cache_options`, which the translation has read."""
_KNOWN = READ_HERE | PASSED_ON | IGNORED

_ASKS_NOTHING = {
    "background": False,
    "best_of": 1,
    "functions": [],
    "logprobs": False,
    "modalities": ["text"],
    "n": 1,
    "top_logprobs": 0,
    "use_beam_search": False,
}
"""Fields that are not supported, each with the value that means the same as leaving it out."""
_ONE_REPLY = "a call gives one message, so `n` and `logprobs` are not supported"
_REASONS = {
    "n": _ONE_REPLY,
    "logprobs": _ONE_REPLY,
    "functions": "`functions` is not supported: send `tools`",
}
_NAMED_MAX = 10


def session_in(fields: dict[str, Any]) -> str:
    """Anthropic's clients have only `metadata.user_id`, where Claude Code puts its session."""
    ids = [fields.get(name) for name in _SESSION_IDS]
    if type(metadata := fields.get("metadata")) is dict:
        ids += metadata.get("session_id"), metadata.get("user_id")
    return next((id for id in ids if id and type(id) is str), "")


def options_of(fields: dict[str, Any]) -> dict[str, Any]:
    """The fields for the engine. Raises `BadRequest` rather than drop one."""
    refused = [
        name
        for name, value in fields.items()
        if name not in _KNOWN and value not in (None, _ASKS_NOTHING.get(name))
    ]
    if refused:
        names = ", ".join(f"`{name[:80]}`" for name in refused[:_NAMED_MAX])
        reasons = dict.fromkeys(_REASONS[name] for name in refused if name in _REASONS)
        raise BadRequest("; ".join([f"the gateway does not pass on {names}", *reasons]))
    return {name: value for name, value in fields.items() if name in PASSED_ON}
