"""OpenTelemetry traces: one for each sampled turn, made from its timeline once it has ended.

Needs the `otel` extra. The standard `OTEL_*` variables configure it.
"""

import asyncio
import os

from msgspec.structs import asdict
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.trace import Link, Span, StatusCode, set_span_in_context

from stoker.context import NodeContext
from stoker.errors import ConfigError
from stoker.observe.account import Account, FutureTiming, account_for
from stoker.observe.causes import ROOT
from stoker.protocol.requests import TimelineReply

SHARE_DEFAULT = 0.02
SPANS_MAX = 1000
"""The most spans exported for one turn, the critical path first."""
TURNS_QUEUED_MAX = 16
"""More are dropped, and counted as `traces_dropped`."""


class Traces:
    """Turns are sampled here and not by the SDK, so that the others cost one random number."""

    def __init__(self, ctx: NodeContext) -> None:
        try:
            self._share = float(os.environ.get("STOKER_TRACE_SHARE", SHARE_DEFAULT))
        except ValueError:
            raise ConfigError("STOKER_TRACE_SHARE must be a number from 0 to 1") from None
        self._ctx = ctx
        self._exports: set[asyncio.Task[None]] = set()
        service = os.environ.get("OTEL_SERVICE_NAME", "stoker")
        resource = Resource.create({"service.name": service, "service.instance.id": ctx.node.name})
        self._provider = TracerProvider(resource=resource)
        batches = BatchSpanProcessor(OTLPSpanExporter(), max_queue_size=16 * SPANS_MAX)
        self._provider.add_span_processor(batches)
        self._tracer = self._provider.get_tracer("stoker")

    def turn_ended(self, timeline: TimelineReply) -> None:
        if self._ctx.rng.random() >= self._share:
            return
        if len(self._exports) >= TURNS_QUEUED_MAX:
            self._ctx.counters["traces_dropped"] += 1
            return
        self._exports.add(export := asyncio.create_task(self._export(timeline)))
        export.add_done_callback(self._exports.discard)

    async def _export(self, timeline: TimelineReply) -> None:
        """A span takes the SDK 0.1 ms, so the loop gets a turn between spans."""
        status, account = timeline.status, await asyncio.to_thread(account_for, timeline)
        attributes = {"session.id": status.id, "stoker.tenant": status.tenant}
        root = self._tracer.start_span(
            f"turn {status.agent}",
            start_time=_ns(account, 0.0),
            attributes=attributes | {"stoker.why": account.why},
        )
        spans = {ROOT: root}
        kept = sorted(account.futures, key=lambda future: not future.critical)[:SPANS_MAX]
        for future in sorted(kept, key=lambda future: (future.id.count("."), future.start_s)):
            spans[future.id] = self._record(account, future, spans)
            await asyncio.sleep(0)
        root.end(_ns(account, account.length_s))

    def _record(self, account: Account, future: FutureTiming, spans: dict[str, Span]) -> Span:
        fields = asdict(future) | asdict(future.split)
        span = self._tracer.start_span(
            future.title,
            context=set_span_in_context(spans.get(future.agent, spans[ROOT])),
            start_time=_ns(account, future.start_s),
            links=[Link(spans[each].get_span_context()) for each in future.after if each in spans],
            attributes={f"stoker.{name}": fields[name] for name in _ATTRIBUTES if fields[name]},
        )
        if future.outcome == "failed":
            span.set_status(StatusCode.ERROR)
        span.end(_ns(account, future.end_s))
        return span

    async def close(self) -> None:
        """Send what is still queued."""
        await asyncio.gather(*self._exports)
        await asyncio.to_thread(self._provider.shutdown)


_ATTRIBUTES = (
    "id", "instance", "critical", "waiting_s", "recomputing_s", "service_s", "commit_s", "moves",
    "attempts", "prompt_tokens", "cached_tokens",
)  # fmt: skip


def _ns(account: Account, offset_s: float) -> int:
    return round((account.began_at + offset_s) * 1e9)
