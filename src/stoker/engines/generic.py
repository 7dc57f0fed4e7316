"""The adapter for any server of the OpenAI chat API. The other adapters extend it."""

import asyncio
from collections.abc import Sequence
from math import inf

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines.aborts import TOKEN_IDS
from stoker.engines.calls import NO_SALT, SHARE_CACHE, ChatCall
from stoker.engines.deltas import Fields
from stoker.engines.echo import Echo
from stoker.engines.evidence import StreamEvidence, evidence_of
from stoker.engines.failures import (
    ENGINE_DOWN,
    NO_PRIVATE_CACHE,
    UNKNOWN_ENGINE,
    EngineError,
)
from stoker.engines.http import Exchange
from stoker.engines.options import offered_tools, refuses_echo
from stoker.engines.probing import ProbedServer
from stoker.engines.releases import LLAMACPP, SGLANG, VLLM
from stoker.policy.interface import Evict, Rank
from stoker.protocol.outcomes import Result, Retry, failed

IRREGULAR_MAX, UNSTREAMED_S = 3, 600.0
"""After so many irregular streams in a row, a server is asked for none for this long."""
_NO_USAGE = "stream_options"
_NAME_THE_ENGINE = (
    "the server does not say what it is, and a vLLM before 0.36 passes off aborted tool calls as "
    'whole. Set `engine` (--engine): to "openai" for a hosted API, or whatever is no such vLLM'
)


class OpenAIEngine(ProbedServer):
    """Sends standard fields only, because some servers reject any other. The exceptions are for a
    server that says what it is: its tenants are kept apart, and a vLLM's replies are checked."""

    known_quirks: tuple[str, ...] = (_NO_USAGE, TOKEN_IDS)
    """Refusals that `send` can avoid, each named by the words that it holds. None of them
    changes what the model is asked."""

    def __init__(self, config: InstanceConfig) -> None:
        super().__init__(config)
        self.shares_cache = config.shared_cache
        self._trusts_streams = config.stream == "trusted"
        self._reasoning_parser = self._tool_parser = ""
        self._irregular, self._streams_from_s = 0, -inf
        self._echo = Echo(self._chat)

    @property
    def evidence(self) -> StreamEvidence | None:
        """What its streams must show. None: nothing, or it is asked for none."""
        return None if self._trusts_streams else self._own_evidence()

    def _own_evidence(self) -> StreamEvidence | None:
        return evidence_of(self._engine, self._version, self._reasoning_parser, self._tool_parser)

    def complete(self, completion: Completion) -> asyncio.Future[Result]:
        call = ChatCall()
        now = call.get_loop().time()
        if completion.warming and self._skips_cache(completion):
            call.set_result(failed("Uncached", "no request would read what this one caches"))
        elif not (self._config.engine or self._owner) and _may_call_tools(completion):
            said = f"{self._config.name}: {_NAME_THE_ENGINE}"
            call.set_result(failed(UNKNOWN_ENGINE, said, Retry.NEVER))
        elif self.backoff.holds(completion.chat, now):
            call.set_result(self.backoff.refusal(now))
        else:
            if completion.timeout_s is None and self._config.timeout_s > 0:
                completion = replace(completion, timeout_s=self._config.timeout_s)
            if completion.verbatim and self._may_echo(completion):
                completion = replace(completion, on_text=None, on_progress=None, on_reset=None)
            call.start(self, completion, now)
        return call

    def _may_echo(self, completion: Completion) -> bool:
        return self._engine == LLAMACPP and refuses_echo(completion.options)

    async def confirm(
        self, completion: Completion, sent_name: str, named: str, result: Result, begun_after: float
    ) -> None:
        if completion.verbatim and self._may_echo(completion):
            await self._echo.remove(completion.messages[-1], result)
        await self._check_model(sent_name, named, begun_after)

    def salts(self, quirks: frozenset[str]) -> bool:
        return bool(self.takes_salt) and NO_SALT not in quirks

    def _skips_cache(self, completion: Completion) -> bool:
        """llama.cpp has no salts, so a prompt that must not share a cache reads none."""
        return bool(completion.cache_salt) and self._engine == LLAMACPP

    async def check_salts(self, private: bool) -> None:
        """Behind a proxy, nothing need show that another release has taken the server's place."""
        error = await self._refresh_release() if self.has_releases else None
        if error and await self._is_down(error.status):
            raise EngineError(ENGINE_DOWN, str(error), Retry.FREE)
        if self.takes_salt:
            return
        said = "this tenant's private cache" if private else "keeping tenants' caches apart"
        said += " needs vLLM 0.9 or SGLang 0.5.11, or newer"
        if error:
            said += f", and the server's version is unknown ({error})"
        elif self.takes_salt is None:
            said += ", and the server does not tell its version"
        elif self._owner in (VLLM, SGLANG):
            said += f', with engine = "{self._owner}"'
        elif self._version:
            said += f", and the server is {self._version}"
        elif not self._engine:
            said += ", and the server does not say that it is either. If it is, set `engine`"
        said += "" if private else f". {SHARE_CACHE}"
        raise EngineError(NO_PRIVATE_CACHE, said, Retry.FREE if error else Retry.NEVER)

    def may_stream(self, options: bytes, now: float) -> bool:
        if now < self._streams_from_s:
            return False
        if self._trusts_streams:
            return self.endings.true_streamed or not offered_tools(options)
        return (evidence := self.evidence) is not None and evidence.covers(options)

    def note_stream(self, regular: bool, now: float) -> None:
        """Each irregular stream is paid for twice, and may end a gateway client's in an error."""
        self._irregular = 0 if regular else self._irregular + 1
        if self._irregular >= IRREGULAR_MAX:
            self._streams_from_s = now + UNSTREAMED_S

    def order(self, orders: Sequence[Rank | Evict]) -> None:
        """The standard API has no say over the cache."""

    def send(
        self,
        exchange: Exchange,
        completion: Completion,
        quirks: frozenset[str],
        root: str,
        now: float,
    ) -> int:
        """Joins what is already encoded. Our fields come last, and so win over the options."""
        stream = exchange.listener is not None
        fields = self._dialect(completion, quirks, stream)
        evidence = self._own_evidence() if stream else None
        lists = not stream and self.endings.wants_tokens(completion.options)
        if evidence:
            fields |= evidence.fields
            # An older vLLM leaves out the tokens that its parsers take, so they would not add up.
            lists = evidence.lists_tokens and (evidence.covers_parts or not self._trusts_streams)
        lists |= stream and completion.listed is not None
        if lists and TOKEN_IDS not in quirks:
            fields[TOKEN_IDS] = True
        dropped = NO_SALT in quirks and completion.salt_optional
        may_take = self.takes_salt is not False or self._owner in (VLLM, SGLANG)
        if completion.cache_salt and may_take and not dropped:
            fields["cache_salt"] = completion.cache_salt
        elif self._skips_cache(completion):
            fields["cache_prompt"] = False
        fields["model"] = self._model.name
        fields["stream"] = stream
        if stream and _NO_USAGE not in quirks:
            each = evidence.stream_options if evidence else {}
            fields["stream_options"] = {"include_usage": True, **each}
        options = completion.options.strip()[1:-1].strip()
        ours = msgspec.json.encode(fields)[1:-1]
        opening = b'{%b%b,"messages":[' % (options + b"," if options else b"", ours)
        prompt, path = b",".join(completion.messages), b"%bchat/completions" % root.encode()
        self._http.send(exchange, path, (opening, prompt, b"]}"), now, self._headers(completion))
        return len(prompt)

    def _dialect(self, completion: Completion, quirks: frozenset[str], stream: bool) -> Fields:
        """The request's fields that only this kind of engine knows."""
        return {}

    def _headers(self, completion: Completion) -> bytes:
        """The same for its lines of headers."""
        return b""

    def _rank(self, completion: Completion) -> int | None:
        """Left to itself, a server would give a chat's requests to its ranks in turn."""
        if self._config.rank is None and self._cache and self._cache.ranks > 1:
            return xxh3_64_intdigest(completion.chat.encode()) % self._cache.ranks
        return self._config.rank


def _may_call_tools(completion: Completion) -> bool:
    return not completion.warming and bool(offered_tools(completion.options))


def int32(priority: int) -> int:
    """Priorities rise with time, so they wrap round. That reorders the requests of one moment in
    over a year, where a limit would make all later ones equal."""
    return (priority + 2**31) % 2**32 - 2**31
