from aiohttp import web
from aiohttp.test_utils import TestServer
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from stoker.client import AsyncClient
from tests.api.rig import running


async def test_a_turn_reaches_a_collector_as_one_trace(monkeypatch):
    spans = []

    async def collect(request):
        for resource in ExportTraceServiceRequest.FromString(await request.read()).resource_spans:
            spans.extend(span for scope in resource.scope_spans for span in scope.spans)
        return web.Response()

    collector = web.Application()
    collector.router.add_post("/v1/traces", collect)
    async with TestServer(collector) as server:
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", str(server.make_url("")))
        monkeypatch.setenv("STOKER_TRACE_SHARE", "1")
        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        async with running() as rig, AsyncClient(rig.url) as client:
            await (await client.open("team", {"naps": [[0.01, 0.01]]})).result()
    names = {span.span_id: span.name for span in spans}
    assert sorted((span.name, names.get(span.parent_span_id)) for span in spans) == [
        ("agent worker", "turn team"),
        ("tool nap", "agent worker"),
        ("tool nap", "agent worker"),
        ("turn team", None),
    ]
    assert len({span.trace_id for span in spans}) == 1
    assert sum(len(span.links) for span in spans) == 1
    assert all(span.end_time_unix_nano - span.start_time_unix_nano >= 9e6 for span in spans)
