"""What becomes of each field of a chat request. Any field that is not named here is refused,
because engines have fields with which a caller could jump the queue, read another's cache, run
its own code or make the engine dial out."""

from msgspec import Raw

from stoker.errors import BadRequest

READ_HERE = frozenset({"model", "messages", "stream", "stream_options", "timeout"})
PASSED_ON = frozenset(
    {
        # OpenAI
        "frequency_penalty", "logit_bias", "max_completion_tokens", "max_tokens",
        "parallel_tool_calls", "prediction", "presence_penalty", "reasoning_effort",
        "response_format", "seed", "stop", "temperature", "tool_choice", "tools", "top_p", "user",
        "verbosity",
        # vLLM and SGLang
        "add_generation_prompt", "add_special_tokens", "allowed_token_ids", "bad_words",
        "chat_template_kwargs", "continue_final_message", "documents", "echo", "ignore_eos",
        "include_reasoning", "include_stop_str_in_output", "length_penalty", "min_p", "min_tokens",
        "no_stop_trim", "repetition_penalty", "separate_reasoning", "skip_special_tokens",
        "spaces_between_special_tokens", "stop_regex", "stop_token_ids", "stream_reasoning",
        "thinking_token_budget", "top_k", "truncate_prompt_tokens", "truncation_side",
        # Constraints on the reply, by each engine's names for them
        "ebnf", "grammar", "guided_choice", "guided_grammar", "guided_json", "guided_regex",
        "guided_whitespace_pattern", "json_schema", "regex", "structural_tag",
        "structured_outputs",
        # llama.cpp
        "dry_allowed_length", "dry_base", "dry_multiplier", "dry_penalty_last_n",
        "dry_sequence_breakers", "dynatemp_exponent", "dynatemp_range", "min_keep", "mirostat",
        "mirostat_eta", "mirostat_tau", "reasoning_format", "repeat_last_n", "repeat_penalty",
        "samplers", "top_n_sigma", "typical_p", "xtc_probability", "xtc_threshold",
        # Hosted APIs' switches for reasoning
        "enable_thinking", "reasoning", "thinking", "thinking_budget",
    }
)  # fmt: skip
IGNORED = frozenset(
    {
        # Stoker decides these
        "cache_prompt", "cache_salt", "extra_key", "priority", "prompt_cache_key",
        "prompt_cache_retention", "request_id", "rid", "service_tier",
        # For a provider's own records
        "metadata", "safety_identifier", "store",
    }
)  # fmt: skip
"""None of them changes the answer."""

_ASKS_NOTHING = {
    "best_of": b"1",
    "functions": b"[]",
    "logprobs": b"false",
    "modalities": b'["text"]',
    "n": b"1",
    "top_logprobs": b"0",
    "use_beam_search": b"false",
}
"""Fields that are not supported, each with the value that means the same as leaving it out."""
_ONE_REPLY = "one reply is stored for a call, so `n` and `logprobs` are not supported"
_REASONS = {
    "n": _ONE_REPLY,
    "logprobs": _ONE_REPLY,
    "functions": "`functions` is not supported: send `tools`",
}
_NAMED_MAX = 10


def options_of(fields: dict[str, Raw]) -> dict[str, Raw]:
    """The fields for the engine, from compact JSON. Raises `BadRequest` rather than drop one."""
    refused = [
        name
        for name, value in fields.items()
        if name not in PASSED_ON
        and name not in READ_HERE
        and name not in IGNORED
        and bytes(value) not in (b"null", _ASKS_NOTHING.get(name))
    ]
    if refused:
        names = ", ".join(f"`{name[:80]}`" for name in refused[:_NAMED_MAX])
        reasons = dict.fromkeys(_REASONS[name] for name in refused if name in _REASONS)
        raise BadRequest("; ".join([f"the gateway does not pass on {names}", *reasons]))
    return {name: value for name, value in fields.items() if name in PASSED_ON}
