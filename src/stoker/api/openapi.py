"""The OpenAPI description, made from the table of routes and the types that they use."""

import inspect
import re
from importlib.metadata import version
from typing import Any

import msgspec

from stoker.api.bodies import STREAM_ITEMS, ErrorBody
from stoker.api.checks import NAME_PATTERN, QUESTION_PATTERN
from stoker.api.operations import ROUTES
from stoker.api.routes import Route

Schemas = dict[object, dict[str, Any]]


def describe() -> dict[str, Any]:
    used = (kind for route in ROUTES for kind in (route.body, route.reply) if kind)
    kinds = list(dict.fromkeys([ErrorBody, *STREAM_ITEMS.values(), *used]))
    references, components = msgspec.json.schema_components(
        kinds, ref_template="#/components/schemas/{name}"
    )
    schemas: Schemas = dict(zip(kinds, references, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for route in ROUTES:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, schemas)
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "Stoker",
            "version": version("stoker"),
            "description": (
                "Any host takes any request, and every request is safe to repeat. Hosts also"
                " serve /v1/chat/completions and /v1/models, as OpenAI's API describes them."
            ),
        },
        "security": [{"token": []}, {}],
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _operation(route: Route, schemas: Schemas) -> dict[str, Any]:
    def json(kind: type) -> dict[str, Any]:
        if kind is bytes:
            return {"application/octet-stream": {}}
        return {"application/json": {"schema": schemas[kind]}}

    events = {"text/event-stream": {"schema": {"type": "string"}}}
    text = " ".join((inspect.getdoc(route.handler) or "").split())
    operation = {
        "operationId": route.handler.__name__,
        "summary": text.partition(". ")[0].rstrip("."),
        "description": text,
        "tags": ["operators" if route.for_operators else "sessions"],
        "parameters": _parameters(route),
        "responses": {
            "200": {
                "description": "Done.",
                "content": json(route.reply) if route.reply else events,
            },
            "default": {"description": "An error, with its cause.", "content": json(ErrorBody)},
        },
    }
    if route.body:
        return operation | {"requestBody": {"required": True, "content": json(route.body)}}
    return operation


def _parameters(route: Route) -> list[dict[str, Any]]:
    parameters: list[dict[str, Any]] = []
    for name in re.findall(r"{(\w+)}", route.path):
        tenant = f"(~{NAME_PATTERN})?" if name == "id" else ""
        group = f"({NAME_PATTERN},)?" if name == "id" else ""
        pattern = {"pattern": f"^{group}{NAME_PATTERN}{tenant}$"} if name.endswith("id") else {}
        if name == "seq":
            pattern = {"pattern": f"^{QUESTION_PATTERN}$"}
        schema = {"type": "string", **pattern}
        parameters.append({"name": name, "in": "path", "required": True, "schema": schema})
    query = msgspec.json.schema(route.query)["$defs"][route.query.__name__]
    for name, schema in query["properties"].items():
        given = schema.get("anyOf", [schema])[0]  # A query has no null; it leaves the name out.
        required = name in query["required"]
        parameters.append({"name": name, "in": "query", "required": required, "schema": given})
    if route.reply is None:
        cursor = {"type": "string", "pattern": "^[0-9]+(@[0-9a-f]+)?$"}
        parameters.append({"name": "Last-Event-ID", "in": "header", "schema": cursor})
    return parameters
